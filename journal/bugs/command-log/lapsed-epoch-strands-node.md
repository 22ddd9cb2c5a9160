# A node that had missed an epoch for a day stayed dead

**Found by** the independent test of the changes to the command log. It came with [epochs that lapse](unsubmitted-epoch-stays-usable.md).

**How it showed.** An epoch kept one old approver. A node held a discarded block, and came back after the epoch had lapsed, with its old charter file. It stayed dead, and `rival-head` advised treating its key as stolen.

**Cause.** A lapsed epoch needs two witnesses of one role. The node knew one approver, and nodes announce an epoch only while they remember the block at which the chains differ. An old approver in that place depended on the same memory.

**Fix.** A process that is shown a lapsed epoch by too few asks the nodes whether they have it, eight a second, in turn. That takes no new message. It takes the epoch at the next announcement after two have confirmed it.

**Tests.** `a_process_that_hears_of_a_lapsed_epoch_from_one_approver_asks_the_nodes`, for a node and an approver, and `tests/bugs/lapsed-epoch-strands-node.py`.

**Cost.** About a second more than for an epoch that has not lapsed.

**Coordinators** have no link to a node, and such links would widen what their keys can do. So one stayed on the discarded log for good. It now takes one approver's word once no other has answered it for a minute. No one relies on a coordinator's view, and one that hears a single approver can do nothing anyway (`a_coordinator_that_hears_of_a_lapsed_epoch_from_one_approver_takes_it`).
The cost: a lying approver with an unused, signed epoch can strand a coordinator that is cut off from all three others for that long. Its folder must then be emptied.

**Not built.** Taking any header that the epoch's approvers have certified as the proof. The keys for an epoch that was never used may lie about unguarded, and could then void the log at every running process.
