# A key that flipped before its write was applied made the node panic later

**Found by** the independent test of the core, once, in a run with many flips. `flipped-key-stops-node` repeats it.

**How it showed.** "Stopped by a bug", at `effects_at` in `range/ahead.rs`. No data was lost, and no answer was wrong.

**Cause.** A table names the newest unapplied write of each row. Applying a write removed its place by hashing its key again, so an altered key left the place behind. The next use of the true key followed it to an entry that had gone.

**Fix.** A place whose entry has been applied matches nothing, and goes once the copy has applied all. The altered row is then like any other: comparisons find it.

**Test.** `a_key_that_is_altered_in_memory_leaves_nothing_behind_its_entry`, and the script.

**Cost.** None that should show. It was not measured.
