# A disk that a witness knew to be old could be vouched for

**Found by** the independent test of the core, on real processes. It also showed a case that [the proofs' entry](../../decisions/restart-proofs.md) had left open (`old-disk-new-voter`).

**How it showed.** A node started while the approvers were down, acknowledged a write, and was put back from an older backup while the other holder was dark. The third voter named a start that the disk did not know.
Yet there was no alert, `health` advised a vouch, and after the vouch the write was gone. In the older case no vouch was needed: the old disk learned of a new voter, crashed, and was then vouched for by that voter.

**Cause.** An unknown id only withheld the proof, just as a missing record does. And the node at once had its own id recorded in its place, which erased the evidence.

**Fix.** `restart::heed`. An unknown id at a node fences the ranges in which both vote, and any copy that the disk may have forgotten whole. At two approvers it fences the whole disk. Either is reported as `disk-old`, and is on disk before
the witness is asked to record anything. An old disk cannot learn of a new voter without hearing from one that recorded the start which it lacks, so that closes the older case too.

The disk's list of ids now has 1,024 starts in place of 32, which also lets a node serve beside a witness that missed a long loop of restarts (`many-starts-unproved`).

**Tests.** Among the node's scenarios: `proofs::operators_cannot_vouch_for_a_disk_that_only_a_voter_knows_to_be_old`, `nor_for_one_that_only_the_approvers_records_show_to_be_old`, and `an_old_disk_that_has_learned_of_a_new_voter_…`.
`a_disk_that_has_forgotten_letting_a_node_back_…` used to require that there be no report, and now requires one. The planted bug is `vouch-for-known-old`.

**Cost.** A witness that was away while a node's disk was replaced may cause one more report, and one more recovery of the ranges that it shares. No format changes.

**Not chosen.** Fencing the whole disk on one voter's word would let a liar put ranges that it has no part in beyond any vouch.
