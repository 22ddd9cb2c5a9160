# Salvaging a table that was out of order lost other ranges' rows

**Found by** the independent test of [that salvage](unsorted-table-stops-node.md), which caused it. It was never released.

**How it showed.** Each of three nodes had one key altered under a valid checksum, each in another range. Four of 32 ranges lost their majority, and rows of ranges that had no fault were left only in `damaged/`.

**Cause.** The salvage gave up the table's whole span, which holds sound copies of other ranges.

**The second form** (`d0bf8816`) gave up only the keys between the misplaced rows' neighbours and, if those rows were several, the keys that they state. Another independent test broke that too (`stray-block-loses-sound-range`).
One bit turned a block's `key:` into `Key:` on each node, those keys fell in the first range, and all three gave up their sound copies of it.

**Fix.** The salvage was first taken out, and the three nodes then exited again and again. [Its third form](unsorted-table-stops-node.md) gives up no key that an altered row states.

**Tests.** `a_block_of_altered_keys_loses_no_row_but_its_own`, `only_the_keys_between_a_strays_neighbours_are_lost`, and both scripts.
