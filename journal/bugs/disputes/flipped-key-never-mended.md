# One flipped bit of a key left a copy that no image could mend

**Found by** the independent test of the core (`flipped-key-never-mended`).

**How it showed.** A bit of a key flipped in a node's write buffer. The copy took an image, differed again, and so on without end, also after a restart. `status` called the range whole, but it failed listings once another voter was lost.

**Cause.** The buffer keeps its order apart from its keys, and the writer of tables trusted it. The table was unsorted, with valid checksums, so scans gave keys twice. An image only writes differences on top.

**Fix.** Whatever writes a table fails at a key that does not ascend. The node then stops, and its next start replays the true key from the log.

**Left.** A table that an earlier release wrote so now [stops its node](../disks/unsorted-table-stops-node.md) at each compaction that reads it.

**Test.** `no_table_or_run_is_written_out_of_order`. The script showed the bug in about half its attempts, and now starts the node again if it has stopped.

**Cost.** One comparison for each row that is written.
