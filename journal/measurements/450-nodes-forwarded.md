# 450 nodes, forwarded

> **Speed and scale.** Forwarders and a router's threads halved a single request's median. **The peak, the CPU and a rack's loss got worse.**

## The questions

One machine cannot answer these, since they are about packets between machines and about the few starved ones among 186.

1. What do forwarders gain by themselves over direct links, in latency, packets and CPU at 1.5 million operations a second? The forwarded skeleton gives the limit.
2. What is the peak when a router has several threads on one set of links, and what is full then?
3. Does a rack's loss still fail requests, and how soon is it repaired, with cells dealt so that all racks help?

## Method

It is that of [the run in cells](450-nodes-in-cells.md#method). There were three sets of machines, for 80, 103 and 97 core-hours. Each got a later build, all with thin LTO.
Trials lasted 5 to 8 s and were not alternated, so a twofold difference in p99 is noise. Times are p50/p99 in ms. *Single* is a probe that sends one request at a time beside the load. No answer was wrong, and all 419,962 recorded writes read back right.

## First set: forwarders lose

The first build changed forwarders on small delays, which added links and so delay. [Its table](../decisions/forwarders.md#on-450-nodes-the-first-build-lost) is with the design.
On direct links, three threads in place of one took single requests from 105/640 to 61/208, for 116 µs an operation in place of 98. The peak with three was 2.96 million.

## Second set: what each setting gains

[A patch](450-nodes-forwarded.patch) switches them. The build has seldom failover, and not yet the changes for starved nodes. Rows with failed requests followed a restart of the routers, straight into the full load.

| At 1.5 million | Threads | Single | Packets | µs | Failed |
|---|---|---|---|---|---|
| **The skeleton, at 4 ms: the limit** (its pipelined load) | | 23/110 | 1.19 | 27 | |
| The skeleton, at 8 ms | | 30/91 | 0.69 | 20 | |
| Direct | 3 | 68/279; 59/208; 65/266 | 1.62 to 1.67 | 119 | 0 |
| **Forwarded, as it is now** | 2; 3; 3 | 46/356; 46/412; 46/279 | 1.21 to 1.32 | 115 to 124 | 15,233; 0; 0 |
| Gaps always at their caps, and forwarders' rounds of 4 ms | 2; 3; 3 | 48/339; 51/412; 46/180 | 1.24 to 1.30 | 118 to 124 | 0 |
| That, with 16 ms between routers | 2 | 53/374 | 1.19 | 123 | 0 |
| And origins' rounds of 8 ms | 2 | 65/308 | 1.16 | 112 | 5,192 |
| Nodes' rounds of 8 ms, and 8 ms between routers | 2 | 59/433 | 0.95 | 96 | 834 |
| All rounds of 8 ms | 2; 3 | 65/230; 61/189 | 0.98 | 97; 102 | 0 |
| That, but direct | 3 | 87/339 | 1.34 | 106 | 9,427 |

**So forwarders alone take 30% off the median and a fifth of the packets, and save no CPU.** Rounds of 8 ms save a fifth of the CPU and another fifth of the packets, for 15 ms of the median. We kept 4 ms, since the median is the nearer target.
The peak was 2.0 to 2.7 million forwarded, and 2.7 direct.

## Third set: before and after

| | `f3e01d47`, one thread | `1853d438` and the approvers' fix for starved nodes | The limit |
|---|---|---|---|
| Single, at 1.5 million | 100/609; 87/293 | **46/393; 46/339,** and just after a start 46/526 with 63 failed, and 48/455 | 18/68 |
| The pipelined load | 141/1,094; 128/393 | 116/705; 110/900 | |
| Packets | 1.61 | **1.31** | 1.21 |
| µs, and the routers' part | 100, and 18 | **122, and 34** | 27 |
| The peak | 3.15 million | **2.33 million,** and 136 failed | Over 5 million, on the first set |
| With three times the connections | | 2.85 million, and 27,914 failed | |

## A rack is cut off at 1.5 million a second

One run in each column, each on other machines. Triples are seconds from the cut, for half, 90% and the last.

| | [Direct](450-nodes-in-cells.md) | First set | **Third set** | The limit |
|---|---|---|---|---|
| Lost peers left out, by machine | 0.9, 1.0, 3.1 | 0.9, 1.0, 1.2 | 0.8, 0.9, 1.8 | About 0.5 |
| The last death | 11.9 | 12.2 | 11.1 | 10 |
| Orders signed | 14.2, 15.6, 16.0 | 14.9, 16.8, 17.6 | 12.7, 13.3, and 29.6 for one that was ordered again | |
| Machines that repaired | 70 | 131 | 131 | 145 |
| **18,000 repairs are in the log** | 19.1, 20.9, 22.3 | 21.7, 23.6, 30.8 | 18.3, 21.2, **36.8** | **10.5** |
| Failed until the deaths; in the repair | 737; 1 | 27; 479 | 669; **13,829** | 0 |
| The slowest request, s | 5.2 | 7.0 | 6.3 | |
| Single: before; in the repair | 91/609; 100/705 | 100/609; 100/705 | 44/230; 56/816 | 18/68 |
| *Nodes' machines, up to the 90%:* computing | 18% | 21% | 22% | |
| Sending: the product's kernel time; tunnels, kernel threads and what no process shows | 12%; 34% | 12%; 41% | 12%; 39% | |
| On disk | 2% | 1% | 2% | |
| Taken by the host; idle | 12%; 23% | 7%; 19% | 7%; 18% | |

**Why the last were last.** In the first set, one machine had 22 of the last 30 moves. In the third, the host took 43% and 58% of two machines, and those were left out 130 times. 63 repairs stalled and were ordered again, and the last 30 lay on many machines.
Nearly all failures came in seconds 14 to 30, in the repair. We infer that starved machines, which are now the only majority of some ranges, cannot serve them while they also start up to 32 images at once. **We did not trace that,** and no run on the same machines tells the new pace from the worse machines.

## What stands in the way

| Target | Now | The cause |
|---|---|---|
| Twice the skeleton's latency | 2.0 to 2.6 times at the median, and 3 to 8 at p99 | Nodes' loops wait for a core for 44% of the time, and twice as long as they run. The tunnels take over 40% of their machines |
| 1.2 packets and 45 µs | 1.3 and 122 | Nodes take 88 µs, mostly for turns. A router's threads take 34, where one full thread took 18. Finding a key's range takes 6 of those, in a cold array of 5.8 MB |
| A peak of 5 million | 2.3 | A router's median thread runs 45% of the time, and waits 12% for a core. The busiest figures are 75% and 32%, so a few may be full. The load's p99 is over 2 s, and a pipelined connection waits for its slowest reply. We infer that the slowest nodes set the rate. One full thread used to hold the load back before it reached them |
| No failure, and 2 s | 14,498, and 6.3 s | Starved machines during the repair, as above |
| 21 s for the repairs | 36.8, with 90% at 21.2 | Deaths and signing now take 3.5 s less, but the moves take longer, and a stalled one waits many seconds |

**Wrong guesses.** We expected forwarders to save CPU, and more threads to raise the peak. Both only moved the queue from the routers to the slowest nodes. And we expected twice as many machines to halve the moves' time, but it did not fall.
Routers that start straight into 1.5 million a second failed requests for 4 s in four trials of nine, on either path. That is not traced.
