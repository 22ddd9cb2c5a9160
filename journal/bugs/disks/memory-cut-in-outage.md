# A range stopped when its followers' memory was cut during an outage

**Found by** reading [the fix for long uncommitted logs](../replication/tails-deadlock.md). It was first shown by the scenario below, and has not been staged on real processes.

**How it showed.** A leader with much memory logged a bulk load that it could not commit. Its followers came back with under a third of it, fetched half of that log, and never voted.

**Cause.** The leader had logged no more than its peers could hold *then*. A copy that cannot commit frees nothing before it has the whole log, and its node's total refused the rest.

**Fix.** No range ever holds more than 48 MiB of such weight, which is above what any setting gave it before. A copy that cannot commit may go past its node's total up to that much. Only one copy at a time may do so for each sender,
so a lying voter gains that much once, however many ranges it shares. That copy finishes, commits and frees its part, and then the next one may. This also ends any wait between several ranges that had each fetched a part.

**Test.** `it_does_when_their_memory_is_cut_during_the_outage` among the node's scenarios. Without the fix both followers stay at entry 38 of 68.

**Cost.** In such a recovery a small node can pass its share for entries by that weight for each sender, which is 12 MiB of commands.
