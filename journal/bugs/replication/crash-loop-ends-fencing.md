# After 1,024 starts, a vouch covered an old disk again

**Found by** the independent attempt to break [the fix for old disks](old-disk-vouched.md), on real processes.

**How it showed.** A node had once been through a long loop of restarts. When it was later put back from a backup, there was no `disk-old`, and a vouch lost a write.

**Cause.** An unknown id was excused if the disk's list was full, and a full list stays full.

**Fix.** An id of this release is never excused.

**Test.** The types' `an_id_that_an_earlier_release_may_have_dropped_does_not_show_a_disk_old`, with a list that has overflowed.

**Cost.** A voter that has missed more than 1,024 of a node's starts has it reported as `disk-old`, and their ranges then recover from every voter.
