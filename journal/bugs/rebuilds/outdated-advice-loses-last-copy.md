# The advice for an outdated survivor could lose another range

**Found by** the independent test of [the fix that gave that advice](empty-rebuild-serves-old-copy.md).

**How it showed.** The slip `outdated` said to stop a node and name it as lost, although it had the only copy of another range in the same draft. That range then began empty.

**Cause.** The slip looked at one range, and a node is given up with all its copies.

**Fix.** If the node is another range's survivor, and has a copy of it that is not outdated, the slip says to keep it, and to delete and restore the outdated keys. Clients can read the old values until then.

**Test.** `no_one_is_told_to_give_up_the_last_copy_of_another_range` in `decide/rebuild.rs` fails without the fix. The script of this name then held in three runs of three.

**Cost.** None.
