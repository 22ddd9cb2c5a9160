# An approver that had been paused disputed honest testimony

**Found by** the independent test of the changes to the command log, once and with no script.

**How it showed.** An approver and a node were paused together. `testimony-disputed` then named another approver, which had rightly testified that the node was silent.

**Cause.** An approver leaves its own pause out of a node's silence. So the node seemed to have been heard without a break, which is the ground for a dispute.

**Fix.** That time counts only from the end of the approver's last pause.

**Test.** `a_node_is_not_taken_to_have_been_heard_during_a_pause`.

**Cost.** For 10 s after a pause, that approver disputes nothing.
