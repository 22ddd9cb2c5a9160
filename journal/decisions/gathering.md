# Gathering messages on cold links

> **Speed and scale.** A busy loop's turns, and the log's syncs, start a gap apart. Writes to a link no longer stay a round trip apart.

**Problem.** With many nodes each link is nearly idle, so batches do not form by themselves. A packet and the wake-up that it causes cost
more than the messages in it. On 36 four-core machines 0.2.0 sent 2.4 packets an operation, and its latency rose while its nodes were half idle.

The options are in `d4e4d05`, behind variables in the environment. These are single runs at 300,000 a second, with 14,400 ranges.

| Option | p50, ms | p99, ms | Packets an operation |
|---|---|---|---|
| 0.2.0 | 14 | 28 | 2.38 |
| Two copies, no gathering | 11 | 23 | 1.97 |
| A link's writes half a round trip apart | 9.6 | 20 | 1.44 |
| **A whole round trip apart** (kept) | 8.7 | 18 | 1.22 |
| Two round trips | 11.7 | 25 | 1.0 |
| Whole turns 30% of a round trip apart | 13 | 32 | |

The gap follows the measured round trip, so it needs no setting, and it grows when the network is full. Spacing whole turns by the round trip
lost because it delays every hop, on idle links too.

**One machine is different.** Its round trip is too short for the gap to matter, and the cost is in wake-ups and syncs. With 30 nodes at 150,000 a
second, p99 was 59, 28 and 21 ms without pacing, 20, 23 and 18 with the gap, and 11, 13 and 10 with turns 0.5 ms apart. So a process that hears many
links does that too.

## What it did not win

| On 36 machines, offered 1.5 million a second | 0.2.0 | Two copies, gathered |
|---|---|---|
| 14,400 ranges: p99, ms | 110 | 250 to 450 |
| 180,000 ranges: millions served, two runs | 1.28, 1.21 | 1.34, 1.06 |
| The same with 72 nodes, one run | 0.91 | 1.04 |

At that rate the limit is no longer packets. Each router's thread was 99% busy, since it now sends every read twice, and the nodes' loops were
at about 80%. With many ranges, notices of commits also leave in a burst each second.

Tried later: [fewer partners](fewer-partners.md) and [leaders that follow the load](following-the-load.md).

## One rule

By 0.3.0 there were four mechanisms: the gap on each link, a router's held flush, the fixed pause between turns, and the gateway's rounds. They had twelve constants and a probe of the round trip.
Now a loop starts its turns a gap apart, and the gap is a moving average of 64 µs for each socket that a turn read beyond three, up to 1 ms. The log spaces its syncs by the same rule, with turns as its sources.

Sockets that send at a rate λ bring λT reads in a gap T. So a gap sustains itself only above about 16,000 reads a second, and a lone client, whose request involves three sockets at most, cannot cause one.
Below that rate a turn finds many sockets ready only when the loop has been kept waiting for a core, which is when gathering pays. With 449 links the gap stops at its bound.

| Also considered | Why not |
|---|---|
| Rest for as long as the last turn worked | It needs no counts, but it holds a router to half a core for clients that wait for each reply, whose system calls no gap can save |
| A gap for each link in use, as before | A lone client of a large cluster uses every link, and would wait |
| Keep the gap on each link as well | It saved a third of the packets and a fifth of the latency on 36 machines, as above. **That has not been measured again,** and is the first thing to try if separate machines run short of packets |

Three nodes and a router on six cores of a quiet machine, at `965208f` with only the constants changed. Three runs of 5 s in turns, with requests sent one by one.

| | No gathering | **The rule** (kept) | Twice the gap, from two sockets |
|---|---|---|---|
| Realistic at 150,000 a second: writes' p99, ms | 17.0, 21.4, 34.6 | 10.8, 14.1, 12.5 | 10.6, 11.5, 17.0 |
| Its CPU for an operation, user and kernel, µs | 18.9 + 18.3 | 18.9 + 14.9 | 18.4 + 15.0 |
| Payments at 50,000 a second: writes' p99, ms | 7.6, 10.4, 80 | 10.6, 9.3, 27.5 | 7.6, 38, 43 |

The gain is smaller than hoped, since at that rate each connection sends barely one request in a gap, and its read and its write remain. Payments gained nothing, because pooled clients did not yet count as sources.
The gap between syncs was not timed alone, and nothing was timed with thirty nodes.

[Rounds](rounds.md) have since replaced the gap between turns.
