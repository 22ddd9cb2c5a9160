# An approver that caught up reported drift

**Found by** the independent test of the control plane (`drift-after-catching-up`).

**How it showed.** One approver was down while a new node was filled. At its start it reported that the coordinator had paired that node with itself.

**Cause.** It judged each replayed order on the map after all the blocks, in which the destination already votes.

**Fix.** It judges only orders that are still open in that map, whose voters are those that the planner saw.

**Test.** `moves_that_have_ended_are_not_taken_to_pair_a_node_with_itself`.

**Cost.** None: the approvers that were running have judged the others.
