# A leader said that all held entries which its own disk lacked

**Found by** the independent test of the core, on real processes.

**How it showed.** A leader's disk stalled while three writes committed on its followers, and it was killed. When it returned beside a down voter, the range
waited for `dead_after` and then took an image from a single source, although only 20 MiB had been written.

**Cause.** A leader tells followers how far every voter holds the log, and they store only later entries for a voter that is away. `Leader::held_by_all` left out the
leader's own disk, so the entries that it needed were never stored.

**Fix.** That index stops at the leader's durable one. [Committing only after the leader's own sync](shut-out-proof.md) is not quite enough, since a new leader
may have learned of a commit, as a follower, before its disk had the entries.

**Test.** `proofs::a_leader_that_dies_before_its_own_sync_catches_up_without_an_image`, among the node's scenarios.

**Cost.** None that shows: the index lags by one sync at most.
