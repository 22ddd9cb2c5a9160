# A settlement that had partly ended could not be confirmed while a node was down

**Found by** the independent test of the fixes to operators' tools, by reading, and then shown on real processes.

**How it showed.** If any of a settlement's disputes ended before `submit` began, and any node was down, `submit` exited with 1 and said to submit it again once that node answered. The other rulings took effect all the same.

**Cause.** It is the cost of [not taking silence for an end](settle-claims-success.md). No node lists such a dispute, so there are not two that were seen to end it.

**Fix.** A node's list was the same whether its copy had ended the dispute, was empty, or had yet to apply the entry that began it. So `submit` now asks which disputes a node has seen end, and needs two that say so.
A node answers only for a whole copy that is past the dispute's beginning, and as new as a fresh map in which the range's keys are not changing.

**Tests.** `a_node_says_that_a_dispute_has_ended_only_if_its_copy_has_seen_that`, and the script of this name.

**Cost.** A new kind of inquiry. While the approvers are down too, or the range splits or merges, `submit` still asks to be repeated.
