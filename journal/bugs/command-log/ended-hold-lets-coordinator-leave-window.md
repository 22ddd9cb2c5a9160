# For a day after a hold, a coordinator could send repairs outside their windows

**Found by** the independent test of the control plane, with the drill `hidden-moves`.

**How it showed.** Five nodes had been held for a second. Half a minute later a repair went to a node of the coordinator's choice.

**Cause.** A repair may pass over a held node. The rules counted a node as held for another 24 hours, so that a repair which was planned during the hold would not be blamed on an honest coordinator.

**Fix.** That mixed up two questions. From version 6 of the rules, a repair is *allowed* by the time of its block, and *blamed* by the time of the head that it was planned on. Where the map no longer knows that time, the log's verdict assumes the best, and approvers judge it again at that head.

**Cost.** A repair that crosses a hold's end is refused as stale, and planned again. An older cluster keeps the hole until `draft upgrade`.

**Not changed.** During a hold a repair may pass over the node even if it runs. Operators have signed for that.

**Tests.** `a_repair_passes_over_no_node_whose_hold_has_ended_and_is_blamed_unless_it_was_planned_before`, and the script of this name.
