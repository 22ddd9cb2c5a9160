# What the slowest requests wait for

> **Speed and scale.** Background work rests, and no longer yields. Idle priority and short turns of the router were tried.

**Problem.** With `realistic` requests sent one by one, writes' p99 was 10 to 14 ms at 150,000 a second, half of the peak. We expected to find the background behind that: table writes,
merges and threads that take a loop's core. **That was mostly wrong.** The median write already takes 5 ms, and the slowest 1% take only twice as long.

**Method.** Three nodes and a router ran on six cores of an idle 32-core machine whose host is shared. One loaded cluster served all variants in a random order, for 3 or 4 s each. They were switched
by `sched_setattr` from outside, or by constants that a trial build read from a file. Such short trials hold different amounts of merging, so differences under 2 ms are weak evidence. Compare only within a table.
One further set is left out, since the host withheld half of the CPU and every variant served half of its load.

## Where the time goes

At 170,000 a second, from the kernel's counts for each thread of `f292430`:

| Threads | Each runs, % of a core | Each waits for a core, % |
|---|---|---|
| The router's two loops | 97 | 1 |
| Three nodes' loops | 67 | 7 |
| Three logs' threads, at 4,700 switches a second each | 14 | 16 |
| Checkpoints and merges of one node | 4 to 11 | 5 to 12 |

On a slower machine the router's loops were as busy at 50,000 a second. Sending and receiving on sockets took 36% of all samples at 100,000, and over loopback a send includes the receiver's half of TCP. Each loop serves 64 sockets, nearly all of
which are ready in every turn. By those figures a turn takes over a millisecond, and a request waits for two: one on its way in, and one on its way out. The rest of a write is four turns of nodes and a sync.

So the kernel's time is a cost for each turn, and not for each request: 24 µs an operation at 100,000 a second, 15 at 150,000 and 4.5 at peak. It buys latency with cores that would otherwise idle.
The rate within 10 ms is set by where the nodes' loops fill up.

## Each change alone

| Scheduling, at 170,000 a second | Writes' p99, ms |
|---|---|
| As it was | 13.4, 9.9, 9.3, 9.0, 9.9, 10.4 |
| Background threads in `SCHED_IDLE` | 11.3, 10.8, 8.9, 8.5, 9.2, 8.5 |
| A slice of 0.1 ms for the log's thread, which halves its waiting | 12.4, 10.1, 10.0, 9.0, 8.9, 10.3 |
| Both | 10.5, 10.9, 8.4, 9.2, 10.1, 8.4 |
| Both, with the five loops pinned and all else on the sixth core | 10.9, 8.6, 10.3, 10.0, 7.7, 7.7 |

None is kept. The idle class may gain most of a millisecond, but a thread without privilege cannot leave it, so work that fell behind would have to move to another thread part way.

| The store, at 180,000 a second | Writes' p99, ms | Outcome |
|---|---|---|
| As it was | 14.0, 13.4, 8.9 | |
| No yield after each 32 KiB of a table | 14.6, 8.4, 11.3 | **Deleted**, with the rule that kept it from starving a checkpoint |
| No rests either | 20.2, 12.2, 9.9 | Rests stay |
| Tables written past the page cache | 13.4, 18.2, 8.6 | No gain |
| Syncs always 1 ms apart | 14.8, 10.9, 12.2 | It saves a third of the logs' CPU, and no time |
| No pinning | 12.5, 11.3, 10.1 | It stays for the peak: 268 to 323 thousand a second with it, and 225 to 262 without, in six trials each |

| The router's turns: writes' p50/p99, ms | At 180,000 a second | At 230,000, which is near the limit |
|---|---|---|
| Every ready client in each turn | 5.5/11.9, 5.5/12.8, 5.0/9.3 | 7.4/30, 9.3/33, 9.1/155 |
| At most 32 | 5.2/11.0, 4.2/9.8, 4.5/9.7 | |
| At most 24 | | 72/207, 60/196, 6.3/19 |
| At most 16 | 3.8/9.3, 5.0/10.9, 4.2/9.4 | |
| A socket is written just before it is read, so that the reply carries TCP's acknowledgment | 5.5/15.2, 4.3/10.1, 5.0/12.1 | |

Short turns take a millisecond off, but every turn sends to every node, whose loops then use a tenth more CPU. Longer gaps between the nodes' turns did not win that back. It is in the history, as
"Try router turns that visit eight clients for each node", and is worth another trial once the nodes have CPU to spare.

We then built the last row of the first table into the product: while a process had claimed a core, its other threads kept off all claimed cores. It gained nothing, and is not kept. These are fresh clusters in turns, for 6 s each:

| | As it is | Other threads kept off |
|---|---|---|
| `realistic` at peak, thousands a second | 328, 326, 341 | 297, 350, 289 |
| Its writes' p99 at 190,000, ms | 12.4, 13.4, 13.8 | 16.2, 81, 13.2 |
| Only writes at peak, thousands a second | 277, 328, 272 | 263, 337, 258 |

Two copies also went, and neither was timed alone. The log now hands each turn's buffer to its thread as it is, and a table goes through one aligned buffer.

## Cold data

`scripts/large-data cold` ran once on each of two machines, for 8 s at each rate, the lower one first and 5 s after loading. Nothing was changed for it.

| Worst p99, ms | 5,000 operations a second for each node | 10,000 |
|---|---|---|
| The idle machine, all 32 cores | 36.4 | 8.8 |
| Twelve cores of a busy one | 11.1 | 54.3 |

**The target is not shown.** It asks for 10 ms at the higher rate in 19 minutes of 20, with twenty times the memory in data, and these nodes held eight times theirs. We did not trace why the lower rate was the slower one on the idle
machine; merges that were left over from loading are the likely cause. An operation cost the reading threads 100 to 140 µs and four calls, and the loops 60 to 130 µs.
