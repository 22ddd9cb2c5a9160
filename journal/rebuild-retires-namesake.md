# A rebuild retired a lost node's healthy successor

**Found by** the independent test of [the fix for reused names](reused-name-stops-rebuild.md) (`rebuild-retires-namesake`).

**How it showed.** Two racks were lost, and replaced under their old names. `draft rebuild` with those names retired four of the six successors. They were empty, so no data was lost.

**Cause.** A name stood for a retired node only while that still held copies. We had assumed that every lost node does.

**Fix.** It stands for the successor only once that is dead too, whatever the retired one holds.

**Test.** `a_lost_node_can_be_named_although_a_successor_has_its_name`, with a node that holds nothing.

**Cost.** A lost node whose name was used before is left out of a rebuild until it has been declared dead.
