# Copying a range without the event loop handling its rows

> **The data path.** Rows pass the event loop in bulk. **Later reversed in part.** Reading ahead gave way to [short turns](short-turns.md).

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

## On separate machines

There the same code got 49 to 103 MB/s, and we did not know why. Five four-core machines held 40 ranges of noise, and one was paused, so each of the others
took six. We profiled them, and timed every piece at each of its five steps. Each row is one run under 10,000 operations a second, and the hosts withheld
up to three quarters of a core from some machines.

| | MB/s into each node | p99 of reads and writes, ms |
|---|---|---|
| As it was | 63 to 73 | 66, 76 |
| Bulk reads and writes bypass the page cache | 37 to 92 | 68, 81 |
| And comparisons wait for the copying. **Kept** | 60 to 80 | 71, 86 |
| The same with eight ranges at once, and links not paced | 68 to 103 | 81, 97 |
| Sources spread over both voters (`2ae3652`), three runs | 64 to 71; 59 to 78; 61 to 84 | 50, 63; 53, 66; 65, 75 |
| That with eight at once, two runs | 84 to 88; 81 to 107 | 89, 107; 78, 92 |
| The last two under 1,000 operations a second | 72 to 88; 89 to 104 | 38, 64; 52, 102 |

**Three guesses, each true and none the limit.**

- *Fresh pages.* Nearly half of a checkpoint's time, and a quarter of the event loop's, went into the kernel's first touch of pages, because the page cache took every page
  that the network freed. Bypassing it cut the checkpoint thread from about 50% of a core to 12%. The rate did not move.
- *Comparing.* Each finished copy is read again on three nodes, which doubled the disks' reads. It now waits while its node takes snapshots. The rate did not move.
- *Busy sources.* Leaders are the sources, and two of the four sent 40% each. Choosing between both voters made that 25% each in the best run, and lowered p99 by
  about 20 ms. The rate did not move, and it changes which copies are kin, so it is not kept.

**What is the limit.** A piece took about 6 ms to read, 4 to install, and 40 to be asked for and to cross the tunnel. More in flight raises the rate and the clients' latency
together, since their messages wait in the same queues. Bare TCP does the same: 173 to 232 MB/s, with round trips that often pass 30 ms. So 150 MB/s within 50 ms needs
another network, or pieces that compress. Neither was tried.
