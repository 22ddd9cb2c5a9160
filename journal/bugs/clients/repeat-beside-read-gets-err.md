# A repeat still got `ERR` if its transaction also had a read

**Found by** the independent test of the router's fixes.

**How it showed.** `MULTI`, a large `ONCE` write that had been made, a `GET` and `EXEC` got "command is too large".

**Cause.** [The first fix](repeat-across-tags-gets-err.md) looked the ids up only if every command had one.

**Fix.** It is enough that every write has one. Once all are found, the transaction's reads run as one command, as they would in any repeat.

**Later.** Transactions with watches or other writes [were mended too](repeat-beside-other-writes-refused.md).

**Tests.** `a_repeat_across_tags_gets_its_first_reply_from_full_disks`. The script is `repeat-beside-read-gets-err`.

**Cost.** One more read for such a refusal.
