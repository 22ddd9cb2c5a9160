# A late acknowledgment put off the repeat of a dropped probe

**Fixed.**

**Found by** seed 29 of the simulator's mode `outages`, after [a change to checkpoints](../../decisions/a-nodes-long-turns.md) had shifted its course.

**How it shows.** One voter has failed, and another restarts after a power loss. With a large cluster's timers, the range had not answered 2 s later.

**Cause.** The restarted copy was busy, so it dropped the leader's entries, and the leader waited to ask it again. Meanwhile the copy twice acknowledged older entries. Each counted as progress, and began that wait anew.

**Fix.** While a probe is open, only an acknowledgment of entries beyond its start counts as progress.

**Test.** `data/raft/tests/scripts/replication-repeats-a-lost-probe-in-time`. The seed passes too, but takes another course with the fix, so that shows little.

**Cost.** A follower that is busy is asked where it stands once in each wait, even while it acknowledges older entries.
