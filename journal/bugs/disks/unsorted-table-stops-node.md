# A table that an earlier release wrote out of order stops its node for good

**Found by** reading [the fix for flipped keys](../disputes/flipped-key-never-mended.md), which caused it. Open.

**How it showed.** With one key of a table altered under a valid checksum, the node exited with "rows are out of order" 20 times in 30 s.

**Cause.** The writer of a merge refused the key, but nothing marked the table that it came from.

**Tried, and undone.** Merges and comparisons took a key that does not ascend for damage, and the next start salvaged its table. That mended one such node. But both forms of the salvage [gave up sound copies of other ranges](unsorted-tables-lose-other-ranges.md).
A node that exits erases nothing, so we went back to that. `ef283585` went on serving from such a table.

**Test.** `known_issue_a_table_that_is_out_of_order_under_valid_checksums_is_salvaged` and the script `unsorted-table-stops-node` are expected to fail.

**A wrong guess.** A key that is altered to lie beyond its table's last shows no disorder, since a scan takes it for the end of its block. The copy then lacks rows, which is left to comparisons.
