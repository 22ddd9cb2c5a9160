# A range that was rebuilt empty waited for all its new voters

**Found by** the independent test of the fixes to rebuilds, on real processes.

**How it showed.** One of the new voters failed just before `submit`. The range never began, so that voter was never replaced.

**Cause.** The map goes on naming the survivor, whose earlier disk may have made the range long ago. So it began a range empty only once every other voter had said that it had none of it.

**Fix.** The survivor records that it has made a range. So if its disk is proved to have forgotten nothing, it has not, and it goes on with a majority. That is [the proof](../../decisions/restart-proofs.md) with which any copy recovers without a silent voter.

**Tests.** `refills::a_rebuilt_range_serves_with_no_signature_beside_a_new_voter_that_is_down`, among the node's scenarios, and the script of this name.

**Cost.** None. The second copy still waits `dead_after` for the silent voter's image.

**What is left.** On a busy machine the script failed in 2 of 27 later runs. In the one that was read, the range had begun, but its second copy would not take the survivor's image alone, and waited for `draft vouch` until the third voter was back. That was [another bug](learner-keeps-rebuild-from-beginning.md).
