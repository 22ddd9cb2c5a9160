# A leader committed before its own sync

**Found by** the independent test of the core, on real processes. 0.3.0 did not have it.

**How it showed.** The followers A and C could not reach each other, so A had shut C out. The leader L's disk was slow for a few milliseconds, and a write
was acknowledged on the syncs of A and C. Then L's process died, C went down, and A rebooted without its last write. A and L served the old value within 0.2 s,
with no operator and no alert.

**Cause.** A's record of shutting C out proves that it has kept all that it promised to C. For what it promised to L, recovery looks in L's log. But L
counted any majority, so it could commit an entry that its own disk never got. L's page was true as well, since L had promised nothing.

**Fix.** `Leader::committable` goes no further than the leader's own durable index. Every promise that anyone has relied on is then on the disk of the voter
to which it was made, which is what recovery had assumed all along. That holds for five copies too.

**Tests.** Neither the model nor the simulator had a leader whose disk lags, together with a disk that goes back to a record of shutting out. Both got it first, and both failed:

| Test | Without the fix |
|---|---|
| Raft's model, `a_disk_that_had_shut_a_voter_out_costs_no_commit_…` | A new leader lacks a committed entry, by just the steps above |
| The simulator's mode `proofs` | Seed 0 fails in the same way |
| The script `replication` | It showed the old rule as intended, and now shows the new one |

The planted bug is `commit-before-own-sync`.

**Cost.** A write waits for the leader's sync even when both followers are faster. A leader whose disk hangs holds its writes up until it is found unhealthy, after 700 ms.
No format changes.

**Not chosen.** Accepting the proof only if the last leader has not restarted would stop a site from serving after a power cut. It is also unsound: the term that names that
leader may be among what the disk has lost.
