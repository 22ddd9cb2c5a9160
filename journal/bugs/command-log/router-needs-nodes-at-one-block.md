# With the approvers down, a router that started got no map

**Found by** the independent test of the changes to the command log. It came with [the check of a router's first map](old-charter-file-takes-rival-log.md).

**How it showed.** All processes were killed while the log was busy, and only the nodes came back. A new router stayed at block 0 and refused 37 to 79% of the keys until an approver returned.
So it did with two of six nodes repaired around and a third down. With the log archived, approvers would not have helped.

**Cause.** The router needed most of its charter's nodes to confirm one block. A node that restarts knows only the block at which it saved its map, and each saves at another. Dead nodes counted too. There was nothing to replay instead, since only approvers keep old blocks.

**Fix.** Silence is no objection. Most nodes' word is still taken at once. After 2 s of listening the router takes the map unless two or more nodes have answered without confirming it, and no more have confirmed it.
A node that has not caught up since its start cannot know the log's end, so it answers only if it can tell. One that has caught up still objects after the log has stopped, so stopping the log gains a thief nothing.

**Tests.** `first_maps.rs` in the approver's tests, and `router-needs-nodes-at-one-block.py` and `archived-log-router-needs-most-nodes.py` in `tests/bugs`.

**Cost.** In these cases a router waits 2 s for its map. With the approvers down that begins at its first request, since only then does it hear of a node's head. Three approvers' keys can again give a false one to a router that starts while it hears under two honest nodes that have caught up
(`known_issue_three_approvers_keys_give_a_false_map_to_a_router_that_hears_no_node`). To the router, that is the same as an outage.

**Not built.** Nodes could save their recent blocks or hashes with the map. That covers only a bounded gap between their saves, and not nodes that are down.

**What is left.** Running nodes that a cut has left further apart than their recent blocks reach object to each other's maps. If the approvers are down too, and no side outnumbers the rest, a router waits for one.
That is confirmed in the approver's tests, and stays open (`known_issue_without_approvers_a_router_takes_a_map_from_two_equal_groups_of_nodes_that_a_cut_has_left_apart`). Letting a tie pass would give a router a false map whenever a thief has as many nodes as object to it.
