# A node whose memory was lowered passes it as it replays its log

**Found by** the review of the bounds, and since staged on real processes. Open.

**How it shows.** Nodes of 4 GiB took 140 MB, were killed, and started with 128 MiB. They peaked at 244 to 318 MiB. Nodes that had 128 MiB all along peaked at 43, since the log that a start replays is sized by the setting. One run each.

**Cause.** A start holds all the records since the last checkpoint, and then their entries in the ranges' logs, and their rows in the store's buffer.

**Why streaming the records is not enough.** That was the plan, but it removes only the first of the three. Rows leave the buffer only by a checkpoint, and so do the entries that an absent voter has missed.
A checkpoint in the middle of a replay would have to come before the node has recorded what the replay has shown: damage, skipped entries, or a log that is shorter than it was. A crash just then would lose the reasons to distrust the disk.
That was weighed on paper, and not built.

**Test.** The script of this name is expected to fail.
