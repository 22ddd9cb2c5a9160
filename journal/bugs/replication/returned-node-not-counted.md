# Two of three nodes stopped serving while the approvers were down

**Found by** the independent test of the core (`returned-node-not-counted`). It came with [the fix for retired nodes that are cut off](../rebuilds/retired-nodes-cut-off.md).

**How it showed.** A node was declared dead, and returned while the approvers were down. Then another was lost. The two that ran held a majority of every range, and refused all requests 30 s later.

**Cause.** A node counted only those that its map calls live, and no approver was there to revive the one that had returned. It heard one of two.

**Fix.** Hearing most of all the nodes counts too, and it asks after the dead ones as well.

**Rejected.** Counting only all nodes would stop a cluster that has lost half of them over time. Counting a dead node only while it answers would let a few dead ones, cut off with a few live ones, make a majority that is neither.

**Test.** `without_approvers_a_node_that_has_returned_counts_although_the_map_calls_it_dead`.

**Cost.** Dead nodes now count toward the known case of retired nodes that are most of the cluster, and go on serving. Without approvers, a node also pings the dead ones.
