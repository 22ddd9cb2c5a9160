# Cold links: rounds and gaps, tried again

> **Speed and scale.** Neither turning in rounds nor a gap on each link raised the rate within 10 ms on 30 nodes, so both were taken out. The gap is back for large clusters. Both targets are missed.

**Problem.** An operation that travels alone costs 20 to 30 times a batched one. We wanted twice the last release's rate within 10 ms on 30 nodes with 1,200 copies each, and 2 packets an operation at full size, where it sent 2.9.

## Count first

These are worked out, for 80% reads.

| Messages | A read | A write | An operation |
|---|---|---|---|
| Between router and nodes | 4 | 2 | 3.6 |
| Between leader and followers | | 4 | 0.8 |
| Promises between the followers, for [one history](one-history.md) | | 2 | 0.4 |

So one history adds a tenth. A [lease](read-leases.md) shares a packet on any link that carries a read every 75 ms, and otherwise costs up to 13 packets a second.

| Messages a second on one link, each way | Router to node | Node to node |
|---|---|---|
| 30 nodes and 10 routers, at 30,000 a second | 180 | 41 |
| 450 nodes and 30 routers, at 1.5 million | 200 | 9 |

**That is the limit of gathering.** A wait of 2 ms, which is all that 10 ms allows on each hop, puts at most 1.4 messages in a router's packet, and 1.1 in a node's. At full size a gap of 16 ms leaves 1.1 packets an operation on routers' links. But the nodes' 1.2 remain, with about 0.5 bare acknowledgments. So no gap reaches 2.

## Rounds

A loop that read 2,000 times a second from over 11 links began its turns a fixed time apart. An earlier trial of that, before one history and on another host, had doubled the rate within 10 ms.

`scripts/cold-links` ran on a quiet 32-core AMD EPYC guest, with data in memory. Three clusters ran side by side, each with its 30 nodes and 10 routers on eight cores. There were three runs in turns, of 4 s at each rate. No answer was wrong. The code is in `2910c3e2`, with its settings in the environment.

| Writes' p99, ms | 20,000 a second | 30,000 | 45,000 | µs an operation, at 20,000 |
|---|---|---|---|---|
| The last release | 4.7, 5.7, 5.0 | 14, 35, 23 | 46, 66, 57 | 310, 329, 320 |
| No rounds | 9.2, 22, 11 | 68, 111, 63 | 214, 158, 123 | 345, 348, 364 |
| 0.5 ms | 8.1, 11, 8.8 | 33, 55, 48 | 99, 79, 93 | 342, 359, 348 |
| 0.75 ms | 7.2, 8.2, 14 | 28, 41, 35 | 94, 72, 118 | 352, 354, 390 |
| 1 ms | 8.5, 19, 9.6 | 29, 80, 46 | 82, 99, 93 | 347, 352, 395 |

**Today's build is slower here than the last release.** It takes a tenth more CPU at 20,000, and its median write takes 2.7 to 5.4 ms, from 1.4. Its packets are within the noise: 6.6 to 7.5 against 6.6 to 7.1, clients' included.

Rounds cut p99 by up to a half or more just past the knee, but saved no CPU and moved no rate under 10 ms. The cores were already 87% busy at 20,000, so loops that wait for a core gather by themselves. With rounds of 1 ms the median write rose to 4.7 to 6.0 ms. We had expected the earlier doubling. The rates were coarse, so a gain of under a half could hide between them.

## A gap on each link

A router kept its packets to one node apart by a quarter of its reads' median time, up to 24 ms. A fixed 16 ms had once cut p99 by a quarter on 420 separate nodes. To make packets scarce, `tc tbf` held loopback to 120,000 a second, and the load was 33,000.

| Trials of 4 s, with rounds of 0.75 ms | Writes' p50, ms | p99 | TCP segments an operation |
|---|---|---|---|
| No gap, six trials | 43 to 62 | 129 to 176 | 3.6 to 4.2 |
| The gap, four trials | 92 to 144 | 232 to 270 | 4.0 to 4.2 |

It doubled the latency and saved nothing. We have not traced why. The cores were full as well, and the gap lengthens the very time from which it is set. So this does not refute the trial on separate machines, but it is no ground for a default. The code is in `ad76a304`.

## One link for each pair of machines: not built

With three nodes on a machine, such a link would carry 81 messages a second at full size. A wait of 16 ms would then save about a third of the nodes' packets and most bare acknowledgments, which with a gap on routers' links just reaches 2. But it needs a relay on each machine, with two more wake-ups for each message. It is also one more thing whose failure cuts nodes off from each other.

## What bounds it

In one disturbed profile, sending took about a fifth of the busy time and receiving a twentieth, and the rest was flat: no function of ours passed 1%. Each of about seven packets costs about 50 µs in all, and we infer that cold caches are most of that. Fewer and larger processes would warm both the links and the caches: a tenth of the routers' threads makes their links ten times as busy. Next we would let a router's threads share their links.

## The gap on 450 nodes

Separate machines said yes again, so the gap is back, for routers with more than 48 links. It now goes by the round trip of a probe, which it does not lengthen. It allows a millisecond for each ten further links, up to 40.
[A patch](cold-links.patch) let us switch it every few seconds under 1.5 million operations a second, three times over in each of [three runs](../measurements/450-nodes-again.md).

| Gap | Packets an operation: run A | Run B | Run C, with 48 routers | Millions served in B | Routers' bare round trip in C, ms |
|---|---|---|---|---|---|
| None | 4.1, 4.8, 3.8 | 4.3, 3.8, 4.1 | 4.3, 4.4, 4.2 | 1.15, 1.30, 1.20 | 51, 56, 53 |
| One round trip, up to 20 ms | 3.3, 3.3, 3.9 | 2.9, 3.0, 3.1 | 3.5, 3.9, 3.5 | 1.43, 1.38, 1.39 | 34, 28, 28 |
| The same on nodes too | 3.2, 2.9, 3.7 | | | | |
| **Two, up to 40 ms** (kept) | 2.6, 2.6, 3.1 | 2.6, 2.6, 2.8 | 3.1, 3.4, 3.1 | 1.49, 1.49, 1.40 | 17, 15, 19 |

Queues outlasted each switch, so clients' latencies cannot be told apart. On nodes it saved little, and a write would wait for it three more times. On a network with room it costs a busy link's request up to two round trips, and nothing if those take under a millisecond. That cost is unmeasured.
About 1.8 packets an operation remain between nodes, by our estimate, so the target of 2 needs [fewer partners](fewer-partners.md).

## Counting wake-ups

By reading the code, a lone write wakes nodes' loops ten times: the leader for the request, its sync and two acknowledgments, and each follower for the entry, its sync and the other's promise. The release needed eight, and six packets where there are now eight. With four reads to a write, that is 18 wake-ups against 16.
One run of each build agrees. It took 4 s at 12,000 a second, on 30 nodes on eight cores of a crowded machine, with data in memory.

| | `5afc9e75` | Now |
|---|---|---|
| Switches to processes' first threads, thousands | 174 | 196 |
| Their CPU for each, µs | 69 | 68 |
| TCP segments a second, about | 97,000 | 109,000 |
| A write's median, and p99, ms | 0.8, 3.3 | 1.1, 5.4 |

**So the promises between followers seem to account for the added CPU.** They cannot ride on other traffic, since the client's reply waits for them, and a link between nodes carries a message only every 25 ms or so.
A loop could make quick syncs itself, and save three of the ten. We did not try that: a disk that hung would then hang the loop, and the gain would show mainly with data in memory.
