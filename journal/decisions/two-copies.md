# Who asks the second copy

> **The data path.** The router asks both at once, and what that costs.

**Problem.** In 0.2.0 a leader worked out every answer alone, and its followers only confirmed its term. One altered bit under a valid
checksum was served for 40 s, and reached the sound copies as the effect of a write. Now the log holds commands, every copy works each
one out, and an answer needs two results that agree. For a write, the follower's result rides on messages that go anyway. For a read,
someone must ask.

| Design | A read's path | Crossings |
|---|---|---|
| **Router** (kept) | The router asks the leader and a follower at once, and compares | 2 in a row, 4 messages |
| Leader | The router asks the leader, which asks a follower, compares and answers | 4 in a row |
| Triangle | The leader passes the read to a follower, which compares and answers the router | 3 in a row |

The losers are in `d4e4d05`, as `COUNTERSIGN_TRIAL=1` and `2`. They are prototypes: one program held all three, and they had no tuning of
their own. The triangle's first runs were void, since its follower answered the wrong guest.

## The comparison

All load was checked, with 80% reads and Zipf 0.99, so the hottest keys are written all the time. Figures are milliseconds, and each is one run.

| Case | 0.2.0 | Router | Leader | Triangle |
|---|---|---|---|---|
| 3 nodes on an 8-core machine, realistic, 90,000 a second: reads' p50 | 2.4 / 1.9 / 2.6 | 3.4 / 3.0 / 4.7 | 5.2 / 4.0 / 14.6 | 4.4 / 4.7 / 23.8 |
| The same: p99 | | 24 / 30 / 65 | 138 / 13 / 83 | 16 / 22 / 356 |
| 30 nodes on one machine, 150,000: p99 | 96 / 9.9 / 10 | 20 / 23 / 18 | 30 / 77 / 22 | 21 / 55 / 156 |
| Data larger than memory (64 MiB nodes), 40,000: p50 | | 4.9 / 5.8 / 6.2 | 5.8 / 8.1 / 7.1 | 6.7 / 14.1 / 6.9 |
| The same: p99 | 11 / 44 / 28 | 22 / 23 / 25 | 32 / 28 / 24 | 26 / 39 / 30 |
| 36 four-core machines and 6 for routers, 14,400 ranges, 600,000: p50 | 38 / 40 / 27 | 13 / 15 / 15 | 20 / 19 / 19 | |
| The same: p99 | 111 / 95 / 63 | 39 / 47 / 43 | 71 / 52 / 47 | |
| The same, in later rounds: p50 | | 18 / 18 / 22 | | 21 / 22 / 21 |
| The same: p99 | | 41 / 47 / 50 | | 48 / 48 / 51 |
| Those machines at 300,000, one node stuttering: p99 of the worst second | 690 | 565 | 1,458 | 1,991 |
| Those machines, a rack lost: p99 of the worst second | 750 | 487 | 623 | 598 |
| The same: p99 afterwards | 35 | 23 | 38 | 27 |

**Why the router.** Its median run is the best of the three in nearly every row, and it is far the best with a slow node, probably because the router can
ask another follower without the leader's help. Its lead over the triangle on separate machines is within the noise. It also puts
the comparison outside the nodes, which a defence against a lying leader will need.

**What it costs that the others do not.** The two copies are asked at different moments, so a read that races a write disagrees,
and must go through the log. A hot key is always being written, and so at first each of its reads took an entry.
Now reads of one key share a request that has not yet left (`98f3d47`). The follower that routers ask also caches written rows (`3e8c695`).

**Not built.** Letting the third copy apply lazily would save a third of the applying. But every answer could then wait on a copy that is
behind, whenever a follower slowed.

## The cost against 0.2.0

`2ee68d6` and `e40f263`, both with thin LTO, took turns for three rounds on an idle 32-core machine. The figures for speed are in
[the manual](../measurements/past-performance.md#what-two-copies-cost) while they are current, and were:

| | Ratio of medians |
|---|---|
| Three nodes, peak, realistic traffic | 0.68 |
| Three nodes, peak, 256-byte values | 0.47 |
| Three nodes, reads' p50 at 100,000 a second | 1.4 |
| A node's memory: three nodes; thirty | 1.3 to 1.5; 2.1 |

This is the whole release's cost, but the [rebuilt node](rebuilding-the-node.md) alone peaked within 2% of 0.2.0.

**Wrong guess.** We first blamed the halved peak on [gathering](gathering.md), and capped its gap by the number of busy links. On a separate
machine the peak was still 235,000 against 438,000, so the cap was dropped. The nodes' loops were 88% busy. Each read is now looked up twice and
each write worked out three times, on one thread for each node, at 15 to 20 µs an operation. The profile is flat, and bound by misses in the
processor's caches. Winning it back needs fewer visits to memory or more than one loop in a node. Neither has been built.
