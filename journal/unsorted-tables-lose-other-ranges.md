# Salvaging a table that was out of order lost other ranges' rows

**Found by** the independent test of [that salvage](unsorted-table-stops-node.md), which caused it. It was never released.

**How it showed.** Each of three nodes had one key altered under a valid checksum, each in another range. Four of 32 ranges lost their majority, and rows of ranges that had no fault were left only in `damaged/`.

**Cause.** The salvage gave up the table's whole span, which holds sound copies of other ranges.

**Fix.** It removes the fewest rows that restore the order, and gives up the keys between their neighbours, where the true ones lie. If those rows are several, it also gives up the keys that they state, since they may be sound rows that a merge held back.

**Test.** `a_table_that_is_out_of_order_under_valid_checksums_is_salvaged`, `only_the_neighbourhood_of_misplaced_keys_is_lost`, and the script `unsorted-tables-lose-other-ranges`.

**Cost.** If an earlier merge let the altered key replace a row elsewhere, that is left to comparisons, as for a key that was altered and stayed in order.
