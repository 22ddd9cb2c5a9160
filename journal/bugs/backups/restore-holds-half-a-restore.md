# A restore or a promotion served half of another restore

**Found by** reading, for restores, and the independent test of the operators' tools, for promotions.

**How it showed.** A restore was interrupted in the first cluster. Its promoted standby served 6 or 12 of the 300 keys.

**Cause.** The feed had the loads as plain writes, and nothing on which keys were closed.

**Fix.** A range gives the feed `Change::Restoring` when a restore begins to change keys, and when it opens them. A restore to a moment follows those as it verifies, and a standby keeps them in its stages. Both stop at an end with such keys, unless operators add `--allow unfinished-restore`. After the loss of a site, refusing outright could cost hours of other keys' writes.

**Test.** `neither_a_promotion_nor_a_restore_ends_within_a_restore_of_the_first_cluster`, and the script `promotion-opens-half-a-restore`.

**Cost.** Earlier releases cannot read those records, so a standby is upgraded before its first cluster.

**Left.** Beats that earlier releases archived have no such records.

**What failed.** The test of this fix found two bugs in it. A copy that replayed an earlier release's entries made records that the others lacked, which stalled the feed beside a down node (`upgrade-after-restore-parts-feed-records`). Those entries now get none.
And each restore divided a follower's spans for good, until the ranges' lists were full (`many-restores-wedge-standby`). It now joins them again.
