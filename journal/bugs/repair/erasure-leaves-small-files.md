# A retired node's erasure left its map and its reports

**Found by** its author, and recorded in [erasing a retired node](../../decisions/erasing-a-retired-node.md).

**How it showed.** After the erasure the folder still held the map, whose split keys are clients' keys, and reports, which may name one.

**Cause.** Only the log and the store were deleted.

**Fix.** The small files go too, and last, since the map is what lets an erasure that was cut short go on. A retired node that finds no log and no store finishes the erasure and idles, so that a supervisor's restart does not end in an error.

**Test.** `a_drained_node_that_was_down_at_its_retirement_…` looks for all three folders, before and after another start.

**Cost.** None. The stamp that names the folder's owner stays.
