# A payment that had been made got `TAGFULL` when it was repeated

**Found by** the independent test of clients (`full-tag-refuses-repeat`).

**How it showed.** A debit was made, its tag filled, and it was sent again under its id. The example ledger raised `TAGFULL`, although the money had left.

**Cause.** The leader refused for room before it looked the id up. `DISKFULL` took the same branch.

**Fix.** A command that adds data only under ids is worked out first, and refused only if it would change a row. A new id always does, so nothing new gets through.
Commands with other writes are still refused at once, since one that is declined might have been so only because an earlier write found no room.

**What failed.** At first full disks let repeats through too. A repeat is logged with its whole value, so the independent test of the fix used up a reserve with 300 of them, and the range stopped (`repeats-use-up-reserve`). That half is undone.

**Left.** Full disks [were mended later](repeat-across-tags-gets-err.md). In a pipeline, a repeat behind a refused write of its tag is refused with it, and gets its reply when it is sent alone.

**Test.** `a_full_tag_gives_a_repeat_its_first_reply_and_takes_no_new_id`.

**Cost.** A payment on a full tag is now worked out before it is refused.
