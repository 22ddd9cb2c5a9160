# A lying survivor could alter a rebuilt range that had served

**Found by** reading [the rule for single sources](../disputes/single-source-altered.md), which listed it as left.

**How it showed.** After a rebuild the survivor and one new voter served, while the other had yet to get its first copy. The second fell silent. The survivor told the third that the range had never had a leader,
and gave it an altered row. The two then confirmed each other, with no signature.

**Cause.** The rebuild's signature admits the survivor as the source of the second copy. Whether a copy *was* the second rested on the survivor's word, once the other voter was silent.

**Fix.** The survivor's word no longer counts for that (`transfer/first_copy.rs`). A voter that has never had a part in the range says so in its offer, and one with an emptied disk cannot.
A copy takes the survivor's image alone only if the voters that have not said so are too few for a quorum.

That alone would bring back [an earlier bug](empty-rebuild-waits-for-down-voter.md): a range would not begin beside a new voter that is down. So one of three voters may pass a fellow whom the map calls dead, if it can tell that the fellow never began.
The fellow could have begun in only two ways: on this copy's offer, or by passing this node while the map called it dead. A process that has run since before the rebuild knows of both.

**Ideas that fell on paper.** Passing a voter that has been silent here since the rebuild fails if only the path between the two is cut: each then passes the other. Recording the second copy in the command log is exact, but changes the rules.

**Test.** `a_survivor_that_denies_having_served_fills_no_voter_that_lacks_its_first_copy`. Without the fix the altered row is taken in each of its five cases. The planted bug is `survivors-word`.

**Cost.** A rebuilt range that has yet to get its second copy waits for a silent new voter, or for `draft vouch`, if approvers have not declared that voter dead, if it failed after asking for its image,
or if the remaining one has restarted or been dead since the rebuild. So do two silent voters of five, and a new voter whose disk is emptied before the second copy is made. `health` says `one-source-left`.

**What the signature still means.** The survivor's first image is its word alone, since no other copy is left. It can also give its two new voters different ones, which is a case of [two logs](../../decisions/lying-nodes.md#why-there-is-no-v6).
