# Retired nodes that woke after a rebuild went on serving

**Found by** the independent test of operators' tools, on real processes. The manual admitted it only for nodes that were cut off.

**How it showed.** Two voters and a router were frozen, and operators rebuilt the range. When the three woke, the router got an old value, and an acknowledgment for a write that was lost.

**Cause.** The two were still the old range's majority. Every approver refused their keys, but a node heeded that only if it had been drained.

**Fix.** Approvers now say whether a key is unknown, retired or replaced. "Unknown" may only mean that an approver is behind, but the other two are facts of the log. So once two approvers say either, the node takes no message from any
router (`roles/retirement.rs`).

That alone loses a race when all wake at once. A node cannot be retired with copies until it has been silent for `dead_after`. So a process that finds it has stood still for that long serves no router until three approvers have each answered
twice. A first answer may have lain in a socket since before the pause.

**Tests.** `retired_nodes_that_wake_together_with_a_router_serve_it_nothing`, on real processes, and the unit tests beside the code.

**Cost.** After a pause of `dead_after`, a node serves routers about a second later. With fewer than three approvers up it waits for 5 s.

**What was left.** Nodes that run on while they are cut off have [their own page](retired-nodes-cut-off.md).

**Not chosen.** Restarting the node after a long pause also works, but makes every copy recover, which can wait for operators.
