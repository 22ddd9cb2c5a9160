# `can-stop` counted on a router that reached no node

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** `can-stop router1` said "safe to stop" while `status` showed that the only other router reached no node. Every request then failed.

**Cause.** It asked only whether approvers heard the router.

**Fix.** A router stands in for another only if it reaches most voters of every range, by its own reports.

**Tests.** `a_router_that_misses_most_of_a_ranges_nodes_or_takes_no_client_stands_in_for_no_other`, and the script `can-stop-counts-cut-off-router`.

**What is left.** A router learns that it is cut off only once a client has asked it something (`can-stop-counts-idle-cut-off-router`).
