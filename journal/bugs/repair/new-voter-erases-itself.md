# A node erased its disk at a rotation of its key, while a range needed it

**Found by** the independent test of the core, on real processes. That a rotation erases an *empty* drained node's kept writes was known. A review of the design added the ranges that an epoch makes the map forget.

**How it showed.** An open move had made D a voter. Operators then drained D and rotated its key. D took itself for drained and retired, and erased its log and store, and the range was down.

**Cause.** Two mistakes met. Approvers refused a rotated key in the same words as a retired one. And "empty" went by the map's count of voters, which leaves out moves' destinations.

**Fix.** The refusal now says which it is, and only a retirement erases. The map must count no copy on the node, arriving ones included. Since the map can be wrong, the node also looks at its own copies: each must be of a range that the
map knows at that first key, and at its version or a later one, which only the range's own receipt can bring about. A version of a disputed row also keeps the disk.

**Tests.** `a_drained_node_whose_key_is_rotated_erases_nothing`, on real processes, and a unit test of forgotten ranges in `roles/retirement.rs`.

**Cost.** Two new reasons in the greeting. A node that keeps its disk for one of these causes must be wiped by hand.

**Not chosen.** Asking for no copy at all on the node would often keep the data, since the guide retires a node seconds after its drain, and a removed copy can no longer ask its range once its links are closed.
