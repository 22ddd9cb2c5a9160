# Forwarders

> **Speed and scale.** Routers reach each cell through one of their number, in envelopes that it cannot forge. On 450 nodes they take 30% off the median, and save no CPU. The first build lost there, since its quick failover fed on itself. A forwarder does not answer reads.

## The problem

On [450 nodes](../measurements/450-nodes-in-cells.md), each of 30 routers had 450 links, and sent each a packet about every 32 ms. That set the latency, and took 0.66 of the 1.6 packets an operation. The skeleton, with one more hop and 1,320 busy links in place of 13,500 cold ones, had a third of the median.

**The limit** is the skeleton's: 0.15 packets an operation between routers and nodes, and 0.14 between routers, with a packet on each link every 4 ms.

## The design

| Question | Choice | Why not the other |
|---|---|---|
| What does a forwarder do? | It passes on opaque envelopes, and knows no map | [See below](#it-does-not-answer-reads) |
| Where is an envelope opened? | Beside the node, which sees an ordinary guest | Inside it, the simulator's liars and checks would see only envelopes |
| Who is that guest? | The origin's session, whichever way it comes | A guest for each forwarder would lose the answers that were due at a change |
| How is a loss found? | Each end numbers its envelopes, and an honest link keeps their order | Going direct on a timeout would do so in every overload. And a liar that passed only pings would never be left |
| Who sends again? | The router, with the request's own number | Envelopes that were kept for resending would need the node to keep its answers too |
| One forwarder or both? | All origins use a cell's first | Halving the load doubles each node's busy links |
| The origin's own cell? | Through its own forwarder, over loopback | Direct would give each of those nodes a second busy link |

A node forgets its numbers when it restarts, so a forwarder can then repeat an old envelope. Nothing rests on that: a lying leader can already repeat a sealed write, and the answer goes to a number that is settled.

## On one machine

`scripts/cold-links` with 32 cores, data in memory, thin LTO and trials of 2 s. Three runs of each, alternated: `5172c5ae`, and then the first build. Times are reads' p50/p99 in ms. Packets include the clients'.

| | Direct | Forwarded |
|---|---|---|
| **90 nodes, 12 routers.** 500 a second, p50 | 1.13; 1.14; 1.12 | 1.21; 1.29; 1.26 |
| 100,000 | 11.0/42; 11.5/29; 9.7/24 | 5.9/20; 7.6/24; 13.4/46 |
| Its packets, and µs | 6.0 to 6.2, and 320 to 324 | 5.4 to 5.8, and 312 to 316 |
| 400,000 | 61/166; 36/85; 39/83 | 38/97; 36/95; 58/131 |
| Its packets, and µs | 2.45 to 2.85, and 88 to 89 | 1.69 to 2.15, and 83 to 86 |
| **30 nodes, 4 routers.** 500 a second, p50 | 1.06; 1.01; 1.10 | 1.12; 1.15; 1.22 |
| 100,000 | 2.0/9.2; 2.0/9.7; 3.5/11.3 | 3.4/10.3; 3.5/9.8; 3.6/10.6 |
| Its packets, and µs | 5.5 to 6.3, and 246 to 271 | 4.4 to 4.5, and 218 to 223 |
| 400,000 | 11.7/37; 17.4/47; 10.2/30 | 13.7/39; 12.6/35; 16.1/44 |
| Its packets, and µs | 2.6 to 3.0, and 78 to 79 | 2.3 to 2.4, and 76 |

The larger cluster filled all cores at both loads, so its CPU says little, and its latencies overlap. A lone request takes 0.1 ms longer, and on a network one more round trip.
With four routers the median was worse and the p99 no better. **So a site with fewer than eight stays direct.** Eight itself was not measured here.

## On 450 nodes, the first build lost

One trial each, at 1.5 million a second. *Single* is a probe beside the load.

| | Single | Packets, node to router | Router to router | Bare ping, routers' machines |
|---|---|---|---|---|
| The skeleton (its pipelined load) | 19/71 | 0.15 | 0.14 | 3.8/31 |
| Direct, one thread; three | 105/640; 61/208 | 0.51; 0.66 | | 11/46; 15/65 |
| Forwarded, one thread; two | 105/526; 87/374 | 0.45; 0.42 | 0.41; 0.41 | 19/65; 21/91 |
| Forwarded, three | 128/777 | 0.62 | 0.19 | 40/279 |

**Wrong guesses.**

- *That quick failover is cheap.* An origin left a forwarder whose slowest recent answer was twice the other's and 20 ms more, and went round it if a direct ping won by 60 ms. Sound machines there stall for longer. By the packets, each node heard both forwarders, and with three threads most traffic went direct. Each change added packets, and so delay.
- *That rounds alone would hold a link to one packet in 4 ms.* Envelopes were exempt from [the gap](cold-links.md), so nothing backed off.
- *That we have the skeleton's links.* Two routers have two, one to each one's forwarder, where the skeleton has one. At 4 ms that alone is 0.29 packets.

**What changed.** A forwarder is judged by its mean over 2.5 s, beside the median of all. One stall counts only from 250 ms and ten times that median. Its nodes are neither pinged nor blamed while it is late itself. A direct ping must win by 500 ms. Links with envelopes keep their packets a round trip apart: at most 8 ms between routers, which makes up for the second link, and 3 ms within a cell.
So a forwarder that hangs up costs a round trip, one that stands still 0.3 s or more, and both 1.5 s. [It then won](../measurements/450-nodes-forwarded.md#second-set-what-each-setting-gains).

## It does not answer reads

It could then share leases, and send a node one batch of reads for all origins. That saves no packet, and the comparing only moves. What it would save is the handling of each small message.
On 450 nodes all of forwarding cost 10 µs of 108 with one thread, most of it for packets. No function of envelopes or leases had over 0.15% of a node's machine, or 0.5% of a router's. Leases are 13 messages a second on each pair, beside 200. We estimate a saving of 2 to 4%, where a tenth was the bar, and did not build it. So a router's key still cannot give other routers false reads.

## The 6% of reads that are asked again

We suspected leases on cold links. But a late lease makes a read wait, and does not count. A read is asked again when a write to its key comes between the leader's answer and the follower's, or is owed.
With 20 million keys, skew 0.775 and 300,000 writes a second, that share is calculated as 2.1% if the time is 2 ms, 3.0% at 4, 5.6% at 16 and 7.2% at 32. On one machine it followed the latency likewise, from 0 at 500 a second to 11% at 400,000, on either path. So it falls only with the nodes' waits. [Answering again unasked](answering-again.md) was tried before, and made no read sooner.

## What stands in the way

- Two routers still have two links. Sharing one would halve those packets at the same wait.
- Direct links that pings or large requests have opened stay open, though idle.
- The gap on direct links stays, since clusters without cells or addresses need it.
- A lying node can fill a forwarder's link to an origin, and so delay its cell's other answers until the origin leaves both forwarders. That was not measured.
