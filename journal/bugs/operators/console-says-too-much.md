# The console said more of a repair than it knew

**Found by** the independent test of the console.

**How it showed.** "About 3 min left, 673 MiB left", with 16 s to go, after many overwrites. And "It will not end without help", for a repair that then ended by itself.

**Cause.** Nodes give an upper bound of the bytes to copy, which the page showed as an estimate. That probably also explains an [earlier wrong forecast](../../decisions/time-left.md). And an obstacle, such as a lost majority, may pass when a node returns or a hold ends.

**Fix.** The page says "Up to" of both figures, and of a blocked repair only that it cannot go on as things stand. This does not make the bound any closer.

**Test.** `tests/console/live.test.mjs` has the words of the forecast.

**Cost.** None.
