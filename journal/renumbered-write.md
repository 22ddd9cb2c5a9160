# A write can run twice under a new number

**Found by** the model of a lying leader (`verify/sim/tests/liar/writes.rs`). It is still open: we made a fix, and took it out again.

**How it shows.** A leader runs a write, waits until the range has had to forget its router's thread, and says that the number is forgotten. The router seals the write again under a higher number, and every copy runs it a second time.
The range must drop that thread within the write's 3.5 s, which takes 256 others or 16 MiB of replies. `ONCE` prevents the second run.

**Cause.** The router takes "forgotten" to mean "never ran". Copies check that the old number is forgotten, which is just what the liar has waited for.

**The fix that failed.** A write kept its number, and ended as `UNKNOWN`. We had guessed that honest ranges seldom say "forgotten". The independent test of the fix showed otherwise (`past-wrong-date-fails-writes`):

| Honest cluster | Writes that got `UNKNOWN` |
|---|---|
| 320 threads of routers write to one range | 5%, and 1 in 10,880 without the fix |
| A router had been started 16 times with its date a day ahead | 77%, until the date caught up. None without the fix |

A range that is short of room drops live threads all the time, and there a new number is the only way in. Those are also the ranges in which the lie works, so no router can tell the two apart. The new bug took no liar, and the old one takes a liar that has [other ways](leaders-word.md) to the same harm. So we undid the fix.

**What might work.** Each copy could remember for some seconds the highest number of every thread that it drops, and take a renumbered write only if its first number lies above that. It must carry that through splits and merges, and do without it after a restart. We had no time to build it.

**Test.** `known_issue_a_write_gets_a_new_number_on_its_leaders_word`.
