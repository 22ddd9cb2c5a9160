# A list's repeated write overwrote bytes that its index might name

**Found by** reading, in the independent test of disks and upgrades. It was not staged on real programs.

**Cause.** A write that fails for want of space is repeated, and each try encrypts its records anew. If the first try had written some index entries, the second put other bytes at the place that they named. A kill just then would leave a record of an approver's log that reads as damaged.

**Fix.** Once records are synced their bytes are never reused. A try that fails at the index now leaves those bytes behind as waste.

**Test.** `a_repeated_write_leaves_alone_the_bytes_that_its_first_entries_may_name`. It shows the overwriting, and not the kill.
