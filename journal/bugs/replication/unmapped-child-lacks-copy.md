# A restart stopped a split's upper half while the log was stopped

**Found by** the independent test of the core, on real processes.

**How it showed.** A range split while one voter was away, and the log stopped before the receipt. That voter returned by an image of the lower half. Another was then restarted cleanly, and the upper half gave `TRYAGAIN` with all three nodes up.

**Cause.** Only the map or the split's entry makes a copy, and the returning voter had neither. So it gave the restarted copy's question no answer, and was not silent either.

**Fix.** A node that holds the parent of an ordered split answers for the child as the empty copy that the map will give it.

**Test.** `an_upper_half_that_the_map_lacks_outlasts_a_restart_beside_a_voter_that_took_an_image_past_the_split`, among the node's scenarios.

**Cost.** None. The upper half still has only two copies until the log moves again.
