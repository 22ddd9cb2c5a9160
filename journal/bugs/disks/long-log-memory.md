# A node whose memory was lowered passes it as it replays its log

**Found by** the review of the bounds, and since staged on real processes.

**How it shows.** Nodes of 4 GiB took 140 MB, were killed, and started with 128 MiB. They peaked at 244 to 318 MiB. Nodes that had 128 MiB all along peaked at 43, since the log that a start replays is sized by the setting. One run each.

**Cause.** A start holds all the records since the last checkpoint, and then their entries in the ranges' logs, and their rows in the store's buffer.

**Why streaming the records is not enough.** That was the plan, but it removes only the first of the three. Rows leave the buffer only by a checkpoint, and so do the entries that an absent voter has missed.
A checkpoint in the middle of a replay would have to come before the node has recorded what the replay has shown: damage, skipped entries, or a log that is shorter than it was. A crash just then would lose the reasons to distrust the disk.
That was weighed on paper, and not built.

**Fix.** What a replay needs is not a checkpoint but room. The store now *spills* an outgrown buffer into tables, and writes no manifest until the next real checkpoint. It holds on to the tables of the last manifest meanwhile, so a crash leaves
exactly what was there before the start, and merges may go on. The log is read twice: once for the few records that say how the node starts, and once to replay it. The ranges' logs are trimmed on the way. The peaks were then 95 to 108 MiB, in one run of debug builds.

**Test.** The script of this name, and `spilled_rows_take_no_memory_and_outlast_a_crash_only_with_the_next_checkpoint`.
