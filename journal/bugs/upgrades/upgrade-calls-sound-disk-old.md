# An upgrade beside a down node had a sound disk called old

**Found by** the independent attempt to break [the fix for old disks](../replication/old-disk-vouched.md), on real processes. That fix had caused it, and it was never released.

**How it showed.** A node was restarted under 0.3.0 while a fellow voter was down, and then upgraded. When that voter returned, the node reported `disk-old`, and was fenced beyond any vouch.

**Cause.** The voter named a start that 0.3.0 had kept no record of. Such ids were excused only until the node's copies had recovered, which they do without a down voter. Nor was a list that the last release had cut at 32 taken for cut.

**Fix.** Ids now begin with 16 fixed bits. An unknown id without them is excused on any disk whose list has gaps, however late it comes. One with them [never is](../replication/crash-loop-ends-fencing.md).

**Test.** The types' `an_id_that_an_earlier_release_may_have_dropped_does_not_show_a_disk_old`.

**Cost.** An id has 48 random bits. One old id in 65,536 passes for a new one.
