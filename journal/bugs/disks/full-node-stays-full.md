# Deletes freed nothing once another file had filled the disk

**Found by** the independent test of the operator's tools, on real processes.

**How it showed.** Disks of 96 MiB were loaded until `DISKFULL`, and another file took the last 10 MiB. Three keys in five were deleted. No node freed anything, and `SET` still got `DISKFULL` after 100 s. Deleting every key did free the space, since that merge writes no row, and it was all that [the earlier tests](../../decisions/full-disks.md) did.

**Cause.** Each stuck node had 1 MiB free, and both ballasts, of 7 to 8 MiB each. Three things kept a merge from its own:

- That ballast went only when the room was exactly none.
- Ballasts grow back until 1 MiB is free, so the room hardly ever was none, and what a merge got was soon taken from it.
- A step ended only once it had written all of its room. Its last row and its index did not fit, so it failed and began again, for ever.

**Fix.** The ballast goes whenever a merge that may drop rows lacks the room for a whole step, which is two tables and 1 MiB. It grows back only beyond that room. A step ends at half of its room. Rewrites of single tables ask for room in the same way.

**Tests.** In `io/disk`, `scattered_deletes_free_a_disk_that_another_file_has_filled` and `the_ballast_of_compaction_does_not_grow_back_into_the_room_for_a_step`. Both fail without the fix. The tests' small disk now refuses a table that does not fit; it used to change only what was measured. The script is `full-node-stays-full`. The test on a real file system passed 21 of 21 runs, on seven sizes from 12 to 160 MiB.

**Cost.** On a full disk up to 65 MiB, and no longer 1 MiB, lie free where another file can take them. No format changed.

**A wrong guess.** From the code alone, writes seemed to have used up both ballasts. A listing of the stuck folders showed both there. The guess does describe the case below.

**What was left.** The other file could [grow on into what the node gave up](growing-file-keeps-node-full.md).

Under a quota, where the file system shows plenty of space, a merge that fails still does not get the ballast. That is from the code, and was not run.
