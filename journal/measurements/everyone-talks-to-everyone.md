# Where the main job's time goes at `99e6cc69`

> **Speed and scale.** On 450 nodes the product did not hold its load through a rack's loss. Machines mostly sent packets, and a prototype of cells doubled the peak.

**The limit is that everyone talks to everyone.** A skeleton with today's messages and no logic does about as badly as the product.
Today's product does not hold 1.5 million operations a second through a rack's loss. With cells a fortieth as many requests fail, and its peak doubles, but latency hardly improves.

## Method

450 nodes in 30 racks ran on 150 machines of three cores, with 30 routers on machines of six. There were 180,000 ranges of 30 KB, 256-byte values, 80% reads, skew 0.775 and `dead_after` 10 s. The build was `counted`. An earlier form of [the scripts](../../scripts/full-size/README.md) ran on two sets of machines, and each table is from one set.

Traffic crosses tunnels that use the machines' cores. A machine carries about 24,000 packets a second to random partners, and 95,000 to one. The idle round trip is 1.9 ms, **with a p99 of 12 to 27, so no design can show 10 ms there.** Real network cards may gain less from cells.
Processors differed threefold, and hosts took up to 77% of single machines. Steady trials lasted 3 to 8 s, so a twofold difference in p99 is noise. None of 2.2 billion answers was wrong, and all 1.78 million recorded writes read back right.

Times are p50/p99 in ms. *Single* is a probe that sends one request at a time beside the load. *Cells* are groups of 15 nodes in one cluster, from [a prototype](everyone-talks-to-everyone.patch). That prototype leaves the caps as they are, which by our reading stops all balancing.

## A rack is cut off under load

Each column is one run. Triples are seconds from the cut, for half, 90% and the last.

| | Today, 1.5M | Today, 1.2M | Cells, 1.5M | The limit |
|---|---|---|---|---|
| Lost peers left out, by machine | 2.1, 2.6, **48.7** | 2.0, 2.5, **61.3** | 2.4, 2.5, 3.3 | About 0.5 |
| The last death is declared | 11.4 | 11.2 | 11.9 | 10 |
| Orders signed | 19, 25, 45 | 16, 21, 21 | 14, 16, 16 | |
| **18,000 repairs done** | 27, 35, **58**, but for six ranges | 24, 31, **64** | 24, 29, **37** | **10.5** |
| Failed before the cut | 1,807 | 578 | 3 | 0 |
| In the first 3 s; until the deaths | 128; 16,093 | 503; 4,479 | 737; 886 | |
| In the repair; after it | 48,524; 3,133 | 16,175; no load | 1; 0 | |
| **Failed from the cut** | **67,878** of 87M | **21,157** of 74M | **1,624** of 84M | 0 |
| Never sent by the generators | 8.5M | 727 | 50,842 | 0 |
| Single: before; while out | 110/816; 116/900 | 75/816; 68/455 | 48/816; 48/705 | 20/116; 19/78 |
| The pipelined load: before; while out | 477/3,200; 1,782/4,964 | 266/1,964; 189/3,200 | 95/3,528; 116/**9,828** | |
| The slowest request, s: single; pipelined | 3.7; 19.5 | 3.5; 4.7 | 3.5; 12.5 | |
| Live nodes left out, times | 32,423 | 12,239 | 90 | 0 |
| Approvers' loops running: before; while out | 34 to 38%; 57 to 65% | 30 to 35%; 51 to 58% | 11 to 15%; 40 to 48% | |
| *Nodes' machines, up to the 90%:* computing | 18% | 16% | 16% | |
| Sending: the product's kernel time; tunnels and kernel threads | 10%; 44% | 10%; 43% | 12%; 41% | |
| On disk | 1% | 2% | 2% | |
| Taken by the host; idle | 16%; 14% | 13%; 18% | 9%; 22% | |

**The limit** for repairs is counted: `dead_after`, 4 MB for each machine at the slowest link's rate, and some 20 round trips. That for latency is the skeleton's two runs with no fault, on the same machines. Shares come from `/proc`, and overcount by up to 3%.

- **Machines mostly send.** On the first set, a node's loop ran for a fifth of the time, and waited for a core for half of it. A move cost about 32 ms of nodes' CPU and 190 packets, though it carried 30 KB.
- **The last were mostly beside starved machines.** At 1.5M, three of the last five had lost about 40% of their time. On the first set, one such machine was the destination of 28 to 30 of the last 30 repairs in each of three runs with separate clusters for cells. Nothing moves a repair away from it. In the run above with cells no machine stood out, and one starved router's machine set the pipelined p99.
- **A probable bug, not traced.** At 1.2M, 21 ranges failed for up to 60 s. One node, whose host took 36%, left out its last five lost peers only after 35 to 61 s. On the first set, 97 ranges stayed short of copies for 30 s with no load, and in another run moves were still going at 142 s.
- `Depot::shelve` led every profile of an approver. Deposits would probably fill their loops near 3M.

## Steady load

Rounds are those of nodes and of routers, in ms. *Forwarded* is a stand-in: 30 separate clusters of 15 behind one hop with no TLS. The µs leave out the tunnels.

| | Single, at 1.5M | Packets an operation | µs | Peak, millions a second |
|---|---|---|---|---|
| **Today** | 91/609 | 2.56 | 87 | **1.63**; 1.89 and 1.40 on the first set |
| Rounds 4, 8 | 105/992 | 2.40 | 87 | 1.64 |
| Those, and datagrams | 59/356 | 1.90 | 75 | 1.70 |
| **Cells** | 65/580; 53/433 | 1.80; 1.91 | 89; 91 | **3.12** |
| Rounds 2, 4 | 59/526; 53/339 | 1.74; 1.88 | 84; 87 | |
| Rounds 4, 8 | 65/526 | 1.57 | 78 | **3.78** |
| Rounds 2, 4, and datagrams | 46/433; 44/208 | 1.68; 1.73 | 82; 84 | 3.52 |
| **Forwarded** | 48/266; 53/526 | 2.10; 2.17 | 91; 90 | 4.25; 3.61. Offered 5, it served **4.77** |
| Rounds 4, 4, and the log in the turn | 44/219; 51/609 | 1.20; 1.29 | 71; 75 | 3.54; 3.83. Offered 5, it served 3.03 and 4.00 |
| **The skeleton:** cells of 15, forwarded, 4 ms on every link | 20/116; 19/78 | 1.18; 1.20 | 21; 22 | Offered 5, it served all at 21/155, and 4.94 at 28/816 |

| On the first set | At 1.5M | Packets | Peak |
|---|---|---|---|
| The skeleton, all-to-all, with 16 ms on routers' links | 56/857; 61/1,206 | 3.18 | 2.2 |
| The skeleton, cells of 15, routers straight to all nodes | 40/198; 40/128 | 2.06 | |
| Forwarded cells of 15 | 46/672; 44/412; 40/148 | 2.25 | 3.37; 2.89. With three threads in each router, 4.11 |
| Forwarded cells of 30 | 59/816; 59/356 | | 2.09; 2.72 |
| Cells of 15 whose clients use only their own cell's keys | 12/82; 12/100 | 2.14 | 6.32; 6.40. With three threads, 8.33 |

The last row is no fair bound, since with shared keys the slowest cell sets the pace. Forwarded cells of 15 lost a rack with 17 and 0 failed requests, and repaired it by seconds 26 and 25.

**Wrong guesses.** We expected cells to cut packets threefold at 1.5M, and they cut a quarter. They save no CPU there. The log in the turn and direct confirmations, which gain on one machine, showed no gain here. A rack's loss with datagrams and rounds failed only 816 requests, but left live nodes out 11,598 times.

**What gives way next:** a starved router's machine, then a router's one thread (over 93% busy from 3M), then the approvers during an outage.
