# Small writes over large values stopped a node's writes under a snapshot

**Found by** the independent test of clients, on real processes.

**How it showed.** With a snapshot open, 400 values of 1 MiB were each set to one byte. A client of another range then had no write acknowledged for 9 s.

**Cause.** The store only notes which old value it owes, and reads it at the checkpoint. A note weighed some 50 bytes, so one checkpoint had 400 MiB to copy while the next buffer filled and stalled.

**Fix.** A note weighs what its row is likely to. The tables' filters say which has the row, and a large row has a block to itself, whose size is in the index. Where the index is not at hand, the table's mean row stands in. So the client that overwrites is slowed, a checkpoint's worth at a time.

**Tests.** `old_values_that_a_buffer_owes_count_towards_its_checkpoint` in `io/disk`, and the script.

**Cost.** While a snapshot is open, a row's first change asks the filters of the runs. That was not measured.

**What was rejected.** The table's mean alone, which misses a few large values among many small ones.
