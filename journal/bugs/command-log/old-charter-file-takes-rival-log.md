# An empty router with an old charter file takes a rival log

**Found by** [the third attacker](../../measurements/third-attacker.md). The false map is fixed, and the false blocks are open.

**How it showed.** All approvers' keys had been rotated. A router started with no log and the first charter file, and reached a thief of three old keys. It took the thief's checkpoint, whose map could send its clients to any node. Three of today's keys did the same to any router that started.

**Cause.** A checkpoint skips the rules, and rested on approvers' signatures alone.

**Fix.** A router or a reader takes a checkpoint only once most nodes of its charter say that their logs hold that block. If three sources' checkpoints go unconfirmed for 0.1 s each, it replays blocks meanwhile, so it still starts while half the nodes are down.
False blocks can do far less than a false map: replay moves a range only on its voters' receipts.

**Tests.** `replaced_keys_give_no_false_map_to_a_router_with_an_old_charter_file`, `three_approvers_keys_give_no_false_map_to_a_router_that_starts` and `a_router_that_hears_too_few_nodes_replays_the_log`.
`a_false_checkpoint_far_ahead_of_the_true_log_is_never_fresh` now misleads an empty node, since a router refuses its checkpoint.

**Cost.** A round trip to every node at a router's start. Needing most nodes also kept routers from starting, so [that was eased](router-needs-nodes-at-one-block.md).

**Wrong guesses.** That nodes would answer, as they have the code for it: the table of who may send what forbade the question, and the simulator found honest routers accused. That a second source changes nothing, since the thief has three keys. It has no node's. And replaying at once while the nodes answer: on a short log the blocks always won. And waiting on one checkpoint at a time, which let one liar with an old one force a whole replay.

**What is left.**

- It still follows the thief's *blocks*, and reports `stale-head` (`known_issue_a_router_with_an_old_charter_file_takes_no_log_from_replaced_keys`). Its map is then one that the rules allow, but it stays out of date. Nodes' word for blocks too would leave no way to start while half of them are down.
- A router whose map an epoch has discarded cannot replay, so it takes a checkpoint on the new approvers' word.
- If most nodes' keys have been replaced as well, no fix exists. All that the router holds and hears is then what it would in a cluster whose keys were never rotated, where it must take that map.
