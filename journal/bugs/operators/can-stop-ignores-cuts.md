# `can-stop` overlooked cut links among approvers and from routers

**Found by** the independent test of the operators' tools.

**How it showed.** With the link between two approvers cut, a third was safe to stop, and repair then stopped. A node was safe to stop though it was the only voter that the router reached.

**Cause.** An approver counted if it was up to date, which it may be only thanks to the one that is to stop. Routers' cuts were read only when a router was to stop.

**Fix.** An approver counts only if it and two others that stay hear each other. A coordinator counts only if three of them hear it: the first fix left that out, and the independent test of that fix found it (`can-stop-ignores-cut-from-coordinators`). No stop may take a router's last voter of a range.

**Cost.** One lying approver can refuse the stop of another, as it could by calling itself behind.

**Test.** `approvers_that_miss_each_other_make_no_quorum` and `no_router_is_left_without_a_voter_that_it_reaches`, which both failed before, and the scripts `can-stop-ignores-cut-between-approvers` and `can-stop-ignores-routers-last-node`.
