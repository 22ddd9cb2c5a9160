# A range that was to begin empty began with a long-replaced copy

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** A node died and was repaired around. The range later lost all its voters, and that node came back. `draft rebuild --allow empty` said that the keys would begin empty. Clients then read an old balance and a deleted key, and `restore` refused a cluster that was not empty.

**Cause.** The draft took the first node of the range's window that was not dead, which is likely a former voter, and did not ask what it held. A survivor uses any whole copy that it has, and no majority was left to tell this one that it was out. The same choice could fall on a node that was down.

**Fix.** The draft asks every live node, and takes one that answers and has none of the range's keys. With no such node it stops. The old copy is kept and reported, like any that a rebuild does not use.

**Tests.** `a_range_is_begun_empty_only_by_a_node_that_says_it_has_none_of_its_keys`, and the script `empty-rebuild-serves-old-copy`.

**A second way.** After that fix the script still failed in 1 of 6 runs. A repair had been ordered between the voters' deaths, to that very node, so its old copy passed for the move's. The rules then allow no other survivor.
The draft now stops with the slip `outdated`, and says to give that node up too (`a_destinations_copy_from_before_its_move_stops_the_rebuild`, and the script with `STAGGER=1`).

**Not built.** `submit` does not ask that node again. It could have gained an old copy since only if its disk were put back.
