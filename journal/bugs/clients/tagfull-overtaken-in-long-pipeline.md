# In a long pipeline a delete still overtook a write that got TAGFULL

**Found by** the independent test of clients (`tagfull-overtaken-in-long-pipeline`). It is what [the first fix](tagfull-overtaken.md) left.

**How it showed.** One redis-py pipeline for a full tag had `SET hold`, 12,000 other `SET`s and `DEL hold`. Every `SET` was refused, but the `DEL` ran. Sending the failed commands again brought the key back.

**Cause.** Refusals renew a bar, which carries it across a pipeline that is longer than the sockets. They renewed only the tag's. A key was dropped once its own refusal had left, though the client had not read it.

**Fix.** A lane's keys stay until none of its bars is left (`data/resp/src/refused_keys.rs`).

That alone would have brought back `full-tag-stops-stream`: a stream would reach the bound on keys, which barred the whole tag and soon everything, the deletes that make room too.
So at the bound the keys are now cut short until they take half the memory, and each stands for all that begin so. A load of `{t}:new:N` ends up barring `{t}:new:`, and deletes of `{t}:old:N` still pass.

**Rejected.** A Bloom filter tells random keys apart for longer, but cannot say whether a `DELRANGE` covers one.

**Tests.** `a_refused_key_stays_barred_as_long_as_its_tag_and_other_deletes_still_pass`, and `no_key_is_forgotten_however_often_the_memory_is_halved`.
The test of the bound now expects `TAGFULL` where it had `TRYAGAIN`.

**Cost.** A connection whose refused writes never pause cannot delete a key that it was once refused, since that cannot be told from a long pipeline. If it tries with a `DELRANGE` or a `DEL` across tags, that gets `TRYAGAIN` and bars more.
Past some 40,000 random keys, more and more of its other deletes in that tag are refused too. A pause ends all that, and other connections are not affected.
