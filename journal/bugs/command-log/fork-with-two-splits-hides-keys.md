# After a fork with two splits, a range's keys were not served

**Found by** the independent test of the control plane, in about half of its clusters.

**How it showed.** One range split on the discarded branch. The kept branch had ordered another to split, with the same id for the child. One node was in both. After the epoch, the second child's keys failed until that node stopped.

**Cause.** The shared node refused its consent, since it had a copy of that id. But the other two were enough, so the split was made, and that node could not hold the child. It told the child's voters that its copy was gone, and they reported `forked-range`. Why routers then got no answer is not traced.

**A wrong guess.** We first took the shared node for the leader, and had a leader give up a split whose child it cannot hold. That case is real, and its test failed without the change. But the script still failed, with the shared node as a follower.

**Fix.** A split that was ordered before an epoch, and has not begun, is given up. Ids that are given out after an epoch cannot collide. The map is then free to adopt the first child.

**Cost.** A split that operators ordered just before an epoch must be ordered again.

**Left.** If both splits were made before the epoch, [two ranges have one id](fork-gives-one-id-twice.md), and a shared node should stop one as before.

**Tests.** `a_split_that_was_ordered_before_an_epoch_is_given_up_and_can_be_ordered_again`, `a_leader_gives_up_a_split_whose_childs_id_another_of_its_copies_has`, and the script of this name.
