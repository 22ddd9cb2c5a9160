# A copy that had once been full kept nothing at a later rebuild

**Found by** the independent test of the fixes for space, on real processes. No release had it.

**How it showed.** A follower's disk was full for 3 s, and it caught up by entries. Later it was outvoted for an altered value, and `kept --rows` listed nothing.

**Cause.** A copy that is [behind for want of space](../disks/full-node-never-purges.md) deletes its rows before an image. It remembered that until its next image, and took it to explain any copy that was not whole.

**Fix.** It deletes them only if it has just measured the image as smaller on a full disk, or if it is whole and its node was full in the last five minutes. An outvoted copy is not whole.

**Tests.** `a_copy_that_has_caught_up_since_its_disk_was_full_keeps_what_a_later_image_replaces` among the node's scenarios, and the script.

**Cost.** None.

**What failed.** Asking that the copy had committed nothing since its disk was full. One run of `full-node-never-purges` then left 75 MiB on the node. I took that for rows kept by copies that had caught up in part, and did not trace it.
