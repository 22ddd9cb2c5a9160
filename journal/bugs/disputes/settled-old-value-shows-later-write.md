# A suggested settlement made a snapshot show a later write

**Found by** the independent test of ranges' state, on real processes.

**How it showed.** A snapshot's old value was in dispute. `draft settle --set` said "use --keep or --delete", and operators deleted it. The snapshot then gave a value that was written after it.

**Cause.** `--delete` took any row. But the absence of one of a range's own rows has a meaning. No old value means that the key is unchanged since the snapshot, and no `ONCE` id that the payment was never made.

**Fix.** Such a row gets only a version that some copy worked out, by `--keep`. That covers ids too, whose deletion would have let a resent payment run twice.

**Cost.** None in speed. Operators who would have deleted such a row must name a node.

**What is left.** If every node answers and none has a version, the row is gone already. `--delete` is then the only end to the dispute, so it is still allowed, and has the same effect as before. That takes the loss of every disk that held a version.

**A choice.** The check is in `draft`, and not in the copies. A copy cannot tell a deletion from the kept version of a node that has no such row.

**Tests.** `a_ranges_own_rows_are_deleted_only_once_every_version_is_lost`, which failed with the check taken out, and the script of this name.
