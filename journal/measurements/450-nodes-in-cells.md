# 450 nodes in cells

> **Speed and scale.** Cells tripled the peak, and a rack's loss failed 738 requests and was repaired in 22 s. The routers' links now set the latency.

## The questions

One machine cannot answer these, since they are about packets between machines and about the few starved ones among 186.

1. What do cells gain by themselves over `99e6cc69` on the same machines, and what do rounds add? The skeleton gives the limit.
2. Does a rack's loss at 1.5 million operations a second still fail requests, with the shorter timers of a cell, and with deposits that are synced?
3. Do its 18,000 repairs end within 21 s of the cut, now that a leader starts eight times as many at once?

## Method

It is that of [the last run](everyone-talks-to-everyone.md#method), with [the scripts](../../scripts/full-size/README.md) as they are now: 450 nodes on 150 machines of three cores, 30 routers of one thread, 180,000 ranges of 30 KB, 80% reads and `dead_after` 10 s. Cells have 15 nodes.
`99e6cc69` was a release build, and the others were `counted`. Traffic crosses tunnels that use the machines' cores, processors differ twofold, and hosts took up to 69% of single machines.

There were two sets of machines, for 103 and 69 core-hours. On the first, the cut came 63 s into a load of 65, so only its steady trials count. Those lasted 5 to 8 s and were not alternated, so a twofold difference in p99 is noise.
Times are p50/p99 in ms. *Single* is a probe that sends one request at a time beside the load. No answer was wrong, and all 464,999 recorded writes read back right.

## Steady load

| First set | Served of 1.5M | Single | The pipelined load | Packets | µs | Loops wait for a core | Peak |
|---|---|---|---|---|---|---|---|
| `99e6cc69` | 1.30M, and 480 failed | 141/1,330 | 1,782/3,704 | 2.49 | 103 | 50% | 0.93M, and 9,973 failed |
| Cells and [one scale](../decisions/one-scale.md) (`0114da56`) | All | 78/580; 78/455 | 171/1,466; 148/740 | 1.62; 1.66 | 97; 97 | 48% | **2.88M** |
| With rounds and synced deposits (`b83ecc41`) | All | 91/526; 82/339 | 219/1,266; 163/580 | 1.55; 1.55 | 96; 95 | 32% | **2.97M** |
| The skeleton, with routers straight to all nodes every 4 ms | 1.45M | | 266/857 | 2.85 | 37 | | 1.18M of 4M offered |
| **The skeleton, forwarded: the limit** | All | | **27/141** | **1.16** | **24** | | |

| Second set | | | | | | | |
|---|---|---|---|---|---|---|---|
| `0681493a` | All but 41,106 | 87/705 | 148/1,466 | 1.66 | 95 | 30% | **3.06M,** and 1 failed |
| The skeleton, forwarded | All | | 36/339 | 1.14 | 24 | | |

The release's peak followed its overloaded trial, and is lower than the 1.4 to 1.9 million of earlier sets. With no fault, `b83ecc41` failed 148 of 97 million requests in 65 s, all within five seconds.

## A rack is cut off at 1.5 million a second

One run of `0681493a`. Triples are seconds from the cut, for half, 90% and the last. The release's column is from other machines.

| | `99e6cc69` | Now | The limit |
|---|---|---|---|
| Lost peers left out, by machine | 2.1, 2.6, 48.7 | 0.9, 1.0, **3.1** | About 0.5 |
| The last death is declared | 11.4 | 11.9 | 10 |
| Orders signed | 19, 25, 45 | 14.2, 15.6, 16.0 | |
| The last image is taken, by machine | | 19.0, 19.8, 20.4 | |
| The last change of members, by machine | | 20.7, 21.7, 21.9 | |
| **17,951 repairs are in the log** | 27, 35, 58 | 19.1, 20.9, **22.3** | **10.5** |
| Failed in the first 3 s; until the deaths | 128; 16,093 | 118; 619 | |
| In the repair; after it | 48,524; 3,133 | 1; 0 | |
| **Failed from the cut** | 67,878 of 87M | **738** of 115M | 0 |
| Single: before; until the deaths; in the repair | 110/816; 116/900 | 91/609; 87/580; 100/705 | 36/339 |
| The slowest request, s: single; pipelined | 3.7; 19.5 | 3.5; **5.2**, and 4.5 before the cut | |
| Live nodes left out, times | 32,423 | 17 | 0 |
| The busiest approver's loop: before; while out | 38%; 65% | 27%; 50% | |
| *Nodes' machines, up to the 90%:* computing | 18% | 18% | |
| Sending: the product's kernel time; tunnels and kernel threads | 10%; 44% | 12%; 23%, and 11% that no process shows | |
| On disk | 1% | 2% | |
| Taken by the host; idle | 16%; 14% | 12%; 23% | |

The limit for repairs is counted as before: `dead_after`, 4 MB for each machine, and some 20 round trips.

**Why the last were last.** The host took 69% of the machine that was last to leave its peers out, and it was also last to repair. The failures came in seconds 2 to 5, as it finished. We infer that its ranges had no other majority, but did not trace them. The repair has almost no tail: 1.4 s from the 90% to the last.

**Only 70 machines repaired.** Cells are dealt so that a machine's three nodes lie in cells with the same racks. So half the machines did all the work, three nodes at a time.

## What stands in the way

| Target | Now | The cause |
|---|---|---|
| Twice the skeleton's latency | 2.4 to 3.4 times at the median | A router sends each of its 450 links a packet about every 32 ms. Sending every 4 ms is worse, as the skeleton shows. It takes forwarders |
| 1.2 packets and 45 µs | 1.6 and 95 | Routers' links take 0.66 packets, where forwarded ones take 0.32. Nodes' links are at the skeleton's 0.85. No function of a node has over 1% of its machine, and at the peak an operation takes 52 µs, so much of the cost is for turns |
| A peak of 5 million | 3.0 | Every router's one thread is 96 to 100% busy. It is 85% busy at 1.5 million, and asks 6% of its reads again |
| No failure, and 2 s | 738, and 5.2 s | Starved machines, which also fail requests with no rack lost |
| 21 s for the repairs | 22.3 | Deaths come 1.9 s after `dead_after`, and signing takes 4 s, at one batch of 512 at a time |

**Wrong guesses.** We expected rounds to give the prototype's 3.8 million and 78 µs. They gained 3% of the peak and a twentieth of the packets, both near the noise, since the routers' threads were full. They did cut a third of the loops' wait for a core.
