# A drain never ended beside a node that its peers could not reach

**Found by** the independent test of recorded load as a lead, and shown by the second independent test of the core (`drain-blocked-beside-cut-node`).

**How it showed.** In a cluster of six, one node lost its links to the others and a second was drained. Half of its copies stayed for good. In some runs both honest coordinators were dismissed as idle.

**Cause.** There were two. The cut node still counts in the fair shares, so the other four reached their caps, and once a range had skipped a destination only a repair could pass a cap. And the list of due work looked at a range again only when that range changed, so a move that other moves had blocked stayed due, and one that they had freed stayed blocked.

**Fix.** Under version 4 of the rules a drain or a change in the number of copies goes on as a repair does: down the ranking to a node with room, and past the caps only if none has any. After any block the list goes through its other due and blocked moves again, 256 in a tick.

**Test.** `a_drain_ends_though_a_stalled_node_keeps_its_share`, which checks both.

**Cost.** A change of rules. A lying leader gains no choice that it lacks in a repair.
