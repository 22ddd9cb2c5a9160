# Past 256 alerts of a kind, new ones were hidden

**Found by** the independent test of large clusters (`alerts-past-256-hidden`).

**How it showed.** After 256 nodes had had new disks, a disk that was put back from a backup was in neither `alerts` nor `health`.

**Cause.** To keep its answer within one message, an approver listed 256 of each kind, by weight of evidence and then by member. Alerts stay for good, so the places never came free.

**Fix.** Each kind gets a number of bytes, which holds over a thousand ordinary alerts, and the most recent come first. There is at most one for each member.

**Test.** `every_node_of_a_large_cluster_can_have_an_alert_of_one_kind`.

**Cost.** Answers can be larger.
