# 1,000 nodes in cells

> **Speed and scale.** With one thread in each router, they serve 3 million operations a second at the CPU of 450 nodes, and peak at 3.6. **With the default threads they collapse to 1 million.** A rack's loss failed 20,923 requests, and a snapshot took 96 s.

## The questions

No smaller cluster has 60 routers that forward for each other, or a million ranges on separate machines.

1. Does an operation cost 1,005 nodes at 3 million a second what it costs 450 at 1.5 million?
2. Do the links between routers, which grow as their square, become the limit?
3. Is a snapshot of a million ranges made under load, and how soon?
4. What does a rack's loss fail, and how soon are its 45,000 copies replaced?

## Method

It is that of [the runs of 450](where-requests-wait.md#method), with 67 racks, 67 cells, 60 routers and 40 million keys, on 401 machines, for 319 core-hours. The build was `12165b75` with the fix for affidavits and the switches of that page's patch, so it began convoys without [waiting 50 ms](../decisions/convoys.md). Each row is one trial of 5 or 6 s, in the order given. Times are p50/p99 in ms.
No answer was wrong, and all 389,117 recorded writes read back right. **The skeleton crashed,** so these machines' limit is not known. It assumed a router for each cell, and its fix has not run at this size.

## Steady load

*Wide gaps* are up to 16 ms and two round trips between routers, in place of 8 ms and one. **They are a switch of the patch, and not in the product.**

| Routers' threads; gaps | Offered, millions | Served | Single requests | Failed | Packets; µs |
|---|---|---|---|---|---|
| **The defaults** | 0.6 | 0.6 | 48/1,094 | 88 | 5.0 |
| | 3, twice | **1.1; 0.8** | 777/3,200; 992/3,528 | 66,008; 288,453 | 4.8; 392 |
| Default; wide | 3, twice | 1.4; 1.2 | 412/2,507; 672/3,047 | 11,733; 46,838 | 4.6; 354 |
| | The peak | 1.0 | 816/3,200 | 53,497 | 5.5 |
| | 1 | 1.0 | 53/163 | 0 | 3.1 |
| **One; wide** | 1.5 | 1.5 | 71/900 | 0 | 2.3; 232 |
| | The peak | **3.6** | 477/1,042 | 0 | 1.1; 98 |
| | 3 | 2.9 | 189/945 | 0 | 1.3; **122** |
| Two; wide | 0.6, just after their start | 0.5 | 82/2,166 | 19,363 | |
| | 3 | 2.9 | 105/1,266 | 780 | 1.4; 141 |

450 nodes took 116 to 124 µs at half of 3 million, so the target of 1.25 times is met with one thread. One thread with the default gaps was not tried.

**The collapse is in the routers' machines' network.** Their bare round trips went from 5/82 to 68/900, at 25,000 to 32,000 packets a second on the two that we looked at, while nodes' loops ran for a fifth of the time. Packets between routers and nodes went from 0.2 for each operation to 2.0, and routers left a forwarder 230,000 times and took a node for down 106,000 times.
We infer a loop: a late forwarder has origins ping and send directly, on links to 1,005 nodes, which makes every forwarder later. Several threads start it, since each has its own session, probes and leases, and short turns. One thread is full first, and its long turns gather the messages. It ended when the load fell.

**Redirects stay frequent:** 2 to 5 million in each trial at 3 million. Each thread learns each range's leader by itself, and there are a million ranges.

## A snapshot

It was asked for beside 1.47 million plain operations and 30,000 transfers a second, with one thread in each router, which was 84% busy at the median.
**It was made after 96 s,** at the tenth attempt, in the rack's loss below. Three attempts armed too few nodes, and in six the routers paused too late. The last took 4.6 s to arm, 0.24 to pause and 27 to prove, of which 25 were one thread's first pass over the ranges.
In the first 30 s, 220,545 requests failed. Of the pipelined load's 214,883, all but one were at the router that drove it. That router also left a new connection unanswered for 10 s. We suspect the work on 1,005 nodes' lists, and did not trace it.

The other 59 routers' transfers took 230/1,539, and none failed. That is the first large run with [the changes for busy banks](../decisions/turns-and-busy-homes.md).

## A rack is cut off at 3 million a second

One thread in each router and wide gaps, at four fifths of the peak. The snapshot was still being made, and the router that drove it had no load. Triples are seconds from the cut, for half, 90% and the last.

| | | The limit |
|---|---|---|
| The last death | 12.2 | 10 |
| Orders signed | 18.1, 20.8, and 62.2 for those that were ordered again | |
| **45,047 repairs are in the log** | 30.8, 48.5, **68.2**. The load ended at 55 | **11.3,** as 450 nodes' 0.5 s for 2.5 times the copies of each node |
| Failed until the deaths; in the repair | 16; **20,904,** of 163 million | 0 |
| The slowest single request; pipelined one, s | 3.7; 19.5 | |
| Single: before; in the repair | 155/945; 148/777 | |
| *Nodes' machines, up to the 90%:* computing | 24% | |
| Sending: the product's kernel time; tunnels, kernel threads and what no process shows | 12%; 37% | |
| On disk; taken by the host; idle | 1%; 6%; 19% | |

**Why the last were last.** 230 repairs stalled and were ordered again. One machine, of which the host took 46%, was in 15 of the last 30 moves.
**Four ranges still lacked a copy at 80 s, with no move open,** and 27 orders had been refused. The run ended there. [They had three copies](../decisions/repair-at-1000-nodes.md), of which one had missed a commit.

## What stands in the way

| Target | The cause |
|---|---|
| 3 million with the defaults | The loop above. Threads must share a session's leases and probes, or gather as one does, and a router whose own network is full must not go direct |
| No failure in a rack's loss | A node has 3,000 copies here, so its cell's repair is 2.5 times as long, on machines that were already full |
| A snapshot in 10 s | One busy thread asks a million ranges, and handles every node's list |
