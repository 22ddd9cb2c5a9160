# Copying a range without the event loop handling its rows

**Problem.** Repair reached 68 MB/s into each node, against a target of 150. In a profile of five nodes copying 222 MB ranges,
72% of the samples were on the event loops. A source merged tables row by row and pushed clients' blocks out of the cache. A
receiver allocated each row and filed it in the buffer's tree. Each copied row was then rewritten at every tier of compaction.

Reading ahead has since been removed, as pieces are read off the loop: see [short turns](short-turns.md).

## The source

| Option | Verdict |
|---|---|
| Read each piece on a thread, and answer the pull later | Not built. The thread cannot see the buffer, which the loop is changing, so the piece must be patched on its return, and thrown away if a checkpoint fell between. The simulator would need a second, asynchronous store |
| Send table files whole | Not built. A table holds many ranges and only some of their rows, and the receiver must check every key anyway |
| **Read ahead inside the store** | Kept. A scan that starts where the last one stopped makes a thread merge the runs ahead. The piece is still made in one turn, so the argument for the fuzzy scan is untouched. Backups, surveys and comparisons gain too |

The price is that the loop still touches each row once, and that it reads for itself when the thread is late.

## The receiver

A piece that lands on keys with no rows goes into the buffer as one allocation. Writing it straight to a table would have been
no less work, and would have needed its own answer to crashes. In the buffer it becomes durable with the checkpoint that also
records how far the copy has come, as before. A copy that only fell behind still takes the row-by-row path, which writes
nothing for rows that are the same.

Compaction could already carry over a table that no other run has a key within. That did not help: clients write all over a range
as soon as it is copied. What matters is that no *older* run has such a key, so those tables now sink into the oldest run at
once. The test is made on the tables and not remembered from the copy, so it needs no new format, and also serves growing keys.

## Measured

Five nodes, 16 ranges, data in memory, 12 cores of a busy machine, one run each. Rates are for the nodes that took three ranges.

| | MB/s | Share of samples on the loops |
|---|---|---|
| Before | 87, 90 | 72% |
| Read ahead, batches and sinking | 111, 112 | 48% |
| And pieces of 1 MiB instead of 256 KiB | 171, 182 | 47% |

I expected the second row to be enough. But every range took the same time however many a node was receiving: one piece is in
flight for each, and it waits for a turn of each loop several times on its way. Larger pieces were the cheap cure. Several pulls
in flight would need the receiver to know where later pieces begin.

The largest item left is `memmove`, with a sixth of all samples. A piece is copied about ten times between the two stores, through encoding,
framing and TLS.
