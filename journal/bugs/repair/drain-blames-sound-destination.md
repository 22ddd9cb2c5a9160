# A drain stalled, and blamed a sound destination

**Found by** the independent test of the operators' tools, in 4 of 23 clusters.

**How it showed.** A site was lost while one of its nodes had a hold, and operators drained it. A new copy took its image in 20 ms, and was never made a voter. After 28 s it was called stalled.

**Cause.** A learner may not pass entries without a silent voter until approvers call that voter lost, and they never do under a hold. It may still apply entries that both other voters have passed, and it asked them for their word. But it used that word only when it could not pass for some other reason. So it applied nothing after its image. If any entry lay between the image and the leader's request, it gave no consent. Under load that is nearly always.

**Wrong guesses.** We first looked at the leader's test of whether a follower keeps up. A dump of the learner's state showed that it held every entry, and both witnesses. Our first test then passed without the fix, because its write came after the request.

**Fix.** A copy that is no voter always uses its witnesses.

**Cost.** None that we know of. The rule for what it may apply is unchanged.

**Test.** `a_new_copy_applies_writes_that_follow_its_image_beside_a_voter_that_is_down_under_a_hold`, and the script of this name.
