# `health` and `can-stop` counted routers that served no one

**Found by** the independent test of the operators' tools.

**How it showed.** With `standby follow` running on a dead router's key, `health` was ok, and the last live router was safe to stop. So it was beside a router with no users.

**Cause.** Any link with a router's key counted as that router. `can-stop` never read what a router says of its port.

**Fix.** Once a key has served clients, approvers go by its reports of that alone. `no-router` needs a port. A router stands in for another only with users, a working log, a valid certificate and room.

**Test.** `a_router_that_misses_most_of_a_ranges_nodes_or_takes_no_client_stands_in_for_no_other`, and the scripts `standby-follower-hides-dead-router` and `can-stop-counts-router-without-users`.

[Two more cases](tools-and-stopping-routers-count-as-running.md) were found later.
