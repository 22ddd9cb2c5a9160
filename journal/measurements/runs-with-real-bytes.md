# A rack's loss with real bytes

> **Speed and scale.** A cell of 15 replaced a node's 15 GB within 27 s of its death, and later within 21, with no failed request. At that pace a rack of 4 TB would take five to six minutes, so **the aim of 100 s is missed.**

## The questions

One machine cannot answer these, since its nodes share one disk and have no network.

1. How long does a cell of 15 take to replace a node whose ranges have 222 MB, under payments, and what limits it?
2. What do clients' waits do meanwhile?
3. What would a rack of 4 TB take?

## Method

A rack has one node of each of 15 cells, so one cell that loses one node stands for it. Each of the 15 nodes had a machine of four cores and 8 GiB of memory. 250 million keys with 256 bytes of noise filled 320 ranges of about 222 MB, which is 15 GB a node and near what the disks hold. The payments' ranges were small.
The load was a cell's share of 1.5 million operations a second: 47,000 plain ones, and 3,000 transfers. **In the second run, two of the four generators missed their start, so its plain load was half that.** The runs had different machines, so they do not show what the build gained.
There was one run each, with [the scripts](../../scripts/full-size/README.md), for 26 and 21 core-hours. No answer was wrong, and all 80,000 recorded writes read back right. Times are p50/p99 in ms.

| | `899da59d` | `12165b75`, with [pieces on their own links](../decisions/pieces-on-their-own-links.md) | The limit |
|---|---|---|---|
| **Seconds from the death: half, 90% and the last** | 11, 19, **27** | 8, 15, **21** | **4.0** |
| MB/s into each node, up to the 90% | 50 | 66 | 267 |
| Failed; the slowest request, s | 0; 1.3 | 0; 1.3 | |
| Writes: before; in the repair; after | 18/59; 38/141; 19/48 | 21/82; 36/110; 16/53 | |
| Transfers: before; in the repair | 31/78; 71/241 | 33/148; 61/155 | |
| *Nodes' machines, up to the 90%:* computing | 17% | 17% | |
| Sending: the product's kernel time; tunnels, kernel threads and what no process shows | 13%; 32% | 11%; 31% | |
| On disk; taken by the host; idle | 3%; 3%; 32% | 3%; 4%; 34% | |

The limit is 1.07 GB for each of 14 nodes, at what bare TCP brought the median machine of the second set while all sent and nothing else ran. The slowest got 135 MB/s.

**Why the last were last.** In the first run some orders came 6 s after the death, and one machine was in 7 of the last 30 moves. In the second those lay on many machines, and the host took a fifth of the last.

## What 4 TB would take

Each cell replaces 267 GB, which is 19 GB for each of its 14 nodes. The cells work side by side.

| At | Seconds after the deaths |
|---|---|
| 50 to 66 MB/s, as measured | 290 to 380 |
| The charter's 250 MiB/s, or these machines' network | 71 to 73 |
| 10 Gbit/s | 15 |

**What stands in the way.** A third of the machines' time was idle, and the network carried a quarter of what it can. Nodes' loops ran for 0.5 to 0.6 of the time, and waited for a core for 0.2. Repair gives up its rate as a loop's ticks come late, and has given up all that it will at 6 ms. We infer that it ran near that floor, and did not measure it. Write p99 already doubles there, so a quicker pace needs either more cores or more of clients' time.

**That inference was wrong.** At the floor a node would take 16 MB/s for the first 5 s. In the first run's records the median machine sent 106 to 121 MB/s in each of seconds 2 to 9 after the death, and the means above include a long decline. In those seconds its idle time fell from 1.45 cores to 0.7 to 0.9, and writes went from 22/59 to about 60/135.
The pace may still have been halved. But p99 is already past twice, so we left it as it is. One machine has no such network, so we ran nothing there.
