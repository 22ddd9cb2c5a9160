# One bad sector held up the repair of another node's copies

**Found by** the independent test of the changes to the nodes. It came with [the replacing of a node with a bad sector](bad-sector-never-repaired.md).

**How it showed.** In a cluster of three, one node had a bad sector, another died, and operators added a fourth. All ranges served, but none was repaired for up to 10 times `dead_after`, and `health` advised a rebuild.
In a cluster of five, balance moved copies back onto the bad node whenever its skip ran out, and they were moved off again.

**Cause.** Fellows called the node stalled whether or not that could have it replaced. The map does not count a stalled voter toward the majority that a repair needs, although this one works. Two such voters in one range blocked it in the same way.

**Fix.** A copy calls such a voter stalled only if it hears the other voters, the map finds them healthy, and the map would order the move at once, to a node that is not known to have a bad sector. Of two in a range, the lower id goes first.
A balance or stray move to such a node is abandoned as one to a full disk is, and no copy consents to seating it. A repair or a drain may still go there, since it may have nowhere else.

**Tests.** `a_bad_sector_with_no_node_to_spare_holds_up_no_later_repair`, `two_voters_with_bad_sectors_are_replaced_in_turn`, `no_copy_moves_back_to_a_node_that_still_has_its_bad_sector`, and `tests/bugs/bad-sector-blocks-repair.py`.

**Cost.** With no node to spare, only `disk-damaged` showed the trouble, until [the node listed its copies as behind](../operators/can-stop-counts-bad-sector.md). The coordinator does not know of the sector, so each range may try the node again when its skip has run out.

**Not built.** Letting the rules count a stalled voter that lives. They cannot tell this one from one that no fellow reaches, and a range that is really down would no longer be reported as such.

**What is left.** The one range whose own rows are on the sector has a single whole copy once another voter dies. It was [not repaired](bad-sector-beside-lost-voter.md) in 100 s, before this change or after it.
By reasoning: if the move is abandoned and another voter dies before the next is ordered, the repair still waits for the skip to run out.
