# A repair skipped its only destination for ten times `dead_after`

**Found by** the simulator (`outages` 1005877), and shown on real processes by the independent test of the core (`blamed-learner-skipped`).

**How it showed.** In a cluster with one spare node, that node paused for six seconds as a repair began. The range stayed a copy short for 100 s after it was back.

**Cause.** A skip lasts for the rest time, whether or not the range has another node to try.

**Fix.** Under version 4 of the rules a skip bars the node outright for `dead_after`. After that a repair may go there if it has no other destination at all. That gives a lying leader no new choice, since the node was its first.

**What we did not do.** With no bar at all, a spare with a full disk would be ordered and given up several times a second for each range, and fill the log. A shorter skip that is decided when the node stalls misses the range that loses a voter later.

**Test.** `a_repair_with_nowhere_else_to_go_tries_a_skipped_node_again_soon`.

**Cost.** A change of rules. The bar is a second, shorter entry in the range's list of skips, so maps keep their encoding. A spare that keeps stalling is tried ten times as often.
