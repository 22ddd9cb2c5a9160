# A table that an earlier release wrote out of order stops its node for good

**Found by** reading [the fix for flipped keys](../disputes/flipped-key-never-mended.md), which caused it.

**How it showed.** With one key of a table altered under a valid checksum, the node exited with "rows are out of order" 20 times in 30 s.

**Cause.** The writer of a merge refused the key, but nothing marked the table that it came from.

**Tried, and undone.** Merges and comparisons took a key that does not ascend for damage, and the next start salvaged its table. That mended one such node. But both forms of the salvage [gave up sound copies of other ranges](unsorted-tables-lose-other-ranges.md).
A node that exits erases nothing, so we went back to that. `ef283585` went on serving from such a table.

**Fix.** Merges and walks check each block before they take a row of it: its keys must ascend, and lie where the indexes send a lookup. The next start salvages a table that fails. It drops the rows that the table's own filter does not know, and those that are not in every longest ascending series. Only the keys between their sound neighbours count as lost, and never the keys that they state. Where either of two rows could be the altered one, both go.

A check of one row against the last would come too late. A merge that stands at a key which is too high can end its step there, and so cut off the sound rows behind it.

**Cost.** Merges and walks decode each block's keys twice. We did not time that.

**Not covered.** If the altered key is a table's first or last, and overlaps the next table of its run, each table is in order by itself. That is from the code.

**Tests.** `a_table_that_is_out_of_order_under_valid_checksums_is_salvaged` and `a_block_of_altered_keys_loses_no_row_but_its_own`, which both failed before, and the script `unsorted-table-stops-node`.

**A wrong guess.** A key that is altered to lie beyond its table's last shows no disorder, since a scan takes it for the end of its block. So whole blocks are checked.
