# A repair's learner kept a rebuilt range from beginning

**Found by** CI, where `empty-rebuild-waits-for-down-voter` failed now and then, and by an independent rerun of it: 3 of 85.

**How it showed.** One new voter of a rebuilt range was down. The other waited at `one-source-left` until that came back, or operators signed `draft vouch`. Nothing was lost.

**Cause.** A first voter may take the survivor's image without a dead fellow only if [it has never told that fellow that it has nothing](survivor-fills-late-voter.md). It counted telling *anyone* but the survivor.
The death that lets it go on also begins a repair, whose learner asks every voter for an image. If that question came before the survivor's manifest, the voter gave up its right for good.

**Fix.** Only a fellow first voter counts (`is_fellow`). A learner can never take the survivor's image alone, whatever it is told.

**A wrong guess.** We had blamed [a pause longer than `dead_after`](rebuilt-range-waits-after-pause.md), and had staged that. In the log that we now read, the waiting voter had never been paused. `status` had the clue: two nodes were waiting, and one had no copy in the map.

**Cost.** None.

**Tests.** `a_repairs_learner_that_asks_first_does_not_keep_a_rebuilt_range_from_beginning` fails without the fix. Its first version cut the voter off from the survivor altogether, and then no learner asked at all. On a busy machine the script failed in 3 of 48 runs before, and in none of 150 after.
