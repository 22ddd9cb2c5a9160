# A table that an earlier release wrote out of order stopped its node for good

**Found by** reading [the fix for flipped keys](flipped-key-never-mended.md), which caused it.

**How it showed.** With one key of a table altered under a valid checksum, the node exited with "rows are out of order" 20 times in 30 s.

**Cause.** The writer of a merge refused the key, but nothing marked the table that it came from.

**Fix.** Merges, walks and comparisons take a key that does not ascend for damage, and mark its table. The next start reads that table again, so a flip in the reader's own memory loses nothing. If it is out of order, the rows [around the misplaced ones](unsorted-tables-lose-other-ranges.md) are lost and fetched again.

**Test.** `a_table_that_is_out_of_order_under_valid_checksums_is_salvaged`, and the script `unsorted-table-stops-node`.

**Cost.** Those reads copy and compare each key once more. It was not measured.

**A wrong guess.** A key that is altered to lie beyond its table's last shows no disorder, since a scan takes it for the end of its block. The copy then lacks rows, which is left to comparisons.
