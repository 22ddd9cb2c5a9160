# Nodes that had never run used up the limit on deaths

**Found by** trying what other stores' operators have reported, on real processes.

**How it showed.** Operators admitted two racks, and the hosts were late. Their nodes were declared dead, which is two racks' worth. An old node then failed, and half of the ranges waited for a waiver, although the loss of one node should need no operator.

**Cause.** The limit counted dead nodes. It is there to bound how many *copies* can be moved by silence alone, and these nodes had none.

**Fix.** Under version 5 of the rules, a node that has no voting copy when it dies neither needs room under the limit nor takes any. Its rack is counted without it, so a large rack that never started does not raise the limit either. That covers a drained node that is switched off before it is retired, too. The mark is the record's `waived` flag, which had no meaning while a node was dead, so the map's encoding is unchanged.

**Wrong guess.** Counting only the dead that hold copies *now*. Repair empties every dead node, so whoever can silence racks could take one after another, and drive the copies onto those that are left. `a_dead_node_still_counts_once_its_copies_have_been_made_again` guards that.

**What is left.** An admitted node is in ranges' windows at once, so moves are ordered to it until it is declared dead. They are given up, and lose nothing (`known_issue_no_copy_is_sent_to_admitted_nodes_that_have_never_run`). A patient coordinator is no cure, since the rules make those moves due and approvers count a delay as neglect. Admitting a node as dead, until three approvers hear it, would be one. That was not built.

**Test.** `nodes_that_die_empty_neither_use_up_the_limit_nor_raise_it`.
