# Lost nodes could not be named once successors had their names

**Found by** the independent test of operators' tools (`reused-name-stops-rebuild`).

**How it showed.** Two racks were lost, and each node was replaced under its old name. `draft rebuild` then took those names, and the racks, for the live successors, and refused. The ranges stayed down.

**Cause.** A name stood for its newest bearer. Had the successors held nothing yet, the rebuild would have retired them.

**Fix.** In a rebuild, a name stands for its retired bearers while they hold copies, and for the successor only if that is dead too.

**Test.** `a_lost_node_can_be_named_although_a_successor_has_its_name`.

**Cost.** Such a successor cannot be named as lost until it is declared dead.
