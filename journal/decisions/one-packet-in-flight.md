# One packet in flight on a congested link

> **Speed and scale.** Nothing made a large cluster send fewer packets to a machine that could not carry them, so its queues grew for seconds. A link whose probe is late now uses Nagle's algorithm.

## The problem

[On 450 nodes](../measurements/450-nodes-again.md), 18,239 requests failed in the 40 s after a rack was cut off. We went back to each machine's records, second by second. The failures came in three lots.

| Seconds after the loss | Failed | Routers' reasons: no leader, unknown outcome, overloaded | What else happened |
|---|---|---|---|
| 0 to 15 | 10,412 | 8,635, 1,675 and 127 | One machine's host took up to two fifths of its time. A tenth of its bare round trips took over 2 s |
| 16 to 33 | 2,080 | 1,915, 104 and 21 | [17 repairs stood still](../bugs/repair/joining-leader-lacks-witness.md) |
| 34 to 43 | 5,747 | 4,217, 1,489 and 64 | The same as in the first lot, on another machine. The repair was over |

The routers' counts were sampled each second, so they do not quite add up. The first machine's three nodes shared about 250 ranges with the lost rack. Those take 2,100 requests a second, and 2,700 a second failed.

That machine sent 24,000 packets a second before it fell behind, and **35,000 to 40,000 afterwards**. Another went from 25,000 to 43,000. A late promise draws a question, a late answer draws a ping, and TCP itself sent 1,000 packets a second again.

TCP did not help, since it lets each link have ten packets in flight. This machine had 1,500 links with about nine messages a second each.

## Options

`scripts/full-network` gives one node 70% of its usual packets, through a queue for each link, and pauses another rack 2 s later. These first trials had 30 nodes of a debug build that acted as if there were 450, at 5,000 operations a second for 24 s. Their links were about as busy as at full size.

| At 70%, one run each | Failed | p99, ms | Packets queued |
|---|---|---|---|
| Before | 673 | 3,523 | 298 to 568 |
| Ask a slow peer later, and repeat pings less often | 626 | 3,113 | 277 to 602 |
| **One packet in flight** | 0 | 1,044 | 5 to 53 |
| Both | 0 | 848 | 2 to 126 |

At 45%, one packet in flight failed 181 and 574, and both together 158 and 129.

We had expected the extra questions and pings to be the cause, since they are what a node can be seen to add. They are not: a machine that is 30% short stays short without them. We kept the rarer pings, which are one line. The later questions are in [a patch](one-packet-in-flight.patch), since they delay a failover for a gain that these runs cannot show.

| Not built | Why |
|---|---|
| Nagle's algorithm on every link | With delayed acknowledgments it adds up to 40 ms on a sound network |
| Ask the kernel what is unacknowledged | It is the exact signal, but needs `unsafe`, of which the project has none |
| A gap of our own, from the link's last round trip | It would go on delaying after the queue had gone, and a paused process would look like a full network. Acknowledgments have neither fault |

## The choice

A probe goes with each ping and each request for a lease, since those are answered at once anyway. If it takes 150 ms, both ends turn Nagle's algorithm on for 5 s. Only a process with over 128 links sends such probes.

## Its limit

Two packets for each link can still be a long queue, if the links are many and nearly idle. These runs had 140 nodes with no pretence, at 12,000 a second, so under one message a second on each link. They ran in turns on eight cores of a crowded machine, and the new build also has [the changes for a slow voter](a-slow-voter-beside-a-lost-one.md).

| At 70% | Failed | Packets queued, 8 s after the loss | Usual packets a second |
|---|---|---|---|
| `e1d06905` | 834, 607, 703 | 1,607, 1,649, 1,700 | 888, 1,069, 1,100 |
| Now | 441, 398, 226 | 309, 313, 286 | 1,078, 1,151, 1,608 |

The limit is set from the usual packets, which were higher in the new build's runs, so this flatters it. The queue is a fifth as long, but still 0.4 s each way.
