# Salvaging a table that was out of order lost other ranges' rows

**Found by** the independent test of [that salvage](unsorted-table-stops-node.md), which caused it. It was never released.

**How it showed.** Each of three nodes had one key altered under a valid checksum, each in another range. Four of 32 ranges lost their majority, and rows of ranges that had no fault were left only in `damaged/`.

**Cause.** The salvage gave up the table's whole span, which holds sound copies of other ranges.

**The second form** (`d0bf8816`) gave up only the keys between the misplaced rows' neighbours and, if those rows were several, the keys that they state. Another independent test broke that too (`stray-block-loses-sound-range`).
One bit turned a block's `key:` into `Key:` on each node, those keys fell in the first range, and all three gave up their sound copies of it.

**Fix.** The salvage was taken out, so nothing is erased. The three nodes now exit again and again, and both scripts are expected to fail for that.

**Cost.** [The first bug](unsorted-table-stops-node.md) is open again.
