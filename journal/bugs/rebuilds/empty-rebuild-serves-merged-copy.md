# A range that was signed to begin empty began with the old copy of one that it had absorbed

**Found by** the independent test of [the fix for outdated survivors](empty-rebuild-serves-old-copy.md).

**How it showed.** A node was repaired around, its range merged into the one below, and that range then lost every voter while a repair to the first node was open. With `--allow empty` alone, clients read an old balance and a deleted key.

**Cause.** The draft took a copy for outdated only if it had a lower id or version than the range. An absorbed range has the higher id.

**Fix.** A copy of a range that the map has replaced is outdated too. A range that lives on keeps its first key, so any other that has its keys came later, and has the higher id.

**Test.** `so_does_its_copy_of_a_range_that_has_since_been_absorbed` in `decide/rebuild.rs` failed before the fix. The script of this name then held in three runs of three.

**Cost.** None.
