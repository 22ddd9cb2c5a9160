# A rebuild that was drafted again named its racks' new nodes as lost

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** The manual says to draft the same rebuild again with `--allow empty`. If that named racks which had since got nodes with new names, the draft failed and advised stopping those nodes, which would have lost further ranges.

**Cause.** A running successor was spared only if it had a retired node's name.

**Fix.** A rack that has retired nodes does not stand for a node that runs there now. One that is named itself still counts.

**Tests.** `a_rack_with_retired_nodes_does_not_stand_for_those_that_run_there_now`, and the script `rebuild-again-names-new-rack`.
