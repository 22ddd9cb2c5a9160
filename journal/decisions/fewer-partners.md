# Fewer partners for each node

> **Speed and scale.** No cells: they raise the peak, but not the rate within 10 ms. **Later reversed.** [Cells are the default](cells.md).

**Problem.** At 450 nodes every node shares ranges with nearly every other, so each link is cold and each message has a packet to itself. On the
bare network, four partners instead of 35 had cut the round trip fourfold.
Few partners also make a second failure less likely to hit anything.

## Count first

450 nodes on 30 four-core machines, 8 routers, 180,000 ranges and 80% reads. Packets are TCP segments, bare acknowledgements included. Each row is one trial of 6 s.

| Packets an operation at 80,000 a second | Router to node | Node to router | Node to node | All |
|---|---|---|---|---|
| 0.2.0 | 1.6 | 1.1 | 4.6 | 7.4 |
| Two copies, asked by the router | 2.3 | 2.0 | 2.7 | 7.2 |
| With rarer notices of commits and rarer probes of the round trip (kept) | 2.2 | 1.8 | 2.1 | 6.2 |
| The same, with TCP's quick acknowledgements off | 2.1 | 1.8 | 2.0 | 6.0 |
| The kept one, in cells of 15 nodes | 2.2 | 1.8 | 2.1 | 6.2 |

Reads no longer pass between nodes, so two thirds of the packets are on routers' links, which no placement changes. Nearly every range is written less than once a
second, so each write was followed by a notice to both followers and their answers. With hundreds of partners a notice now waits 16 to 32 s, and the next write usually carries it.

## Cells

In `b0871f3` the cluster is divided into cells, each with one node from as many racks as it can, and a range's window lies within one. Fifteen nodes is the least that repairs a rack
at 6,000 moves a minute ([the model](../measurements/past-runs.md#cells) gives 7,900, and 5,400 for ten).

| Offered a second | 0.2.0 | Scattered | Cells of 15 |
|---|---|---|---|
| 80,000: p99, ms | 57; 88 | 53; 199; 61 | 56; 55 |
| 250,000: p99, ms; packets | 210,000 served; 6.7 | 610; 3.2 | 169; 2.9 |
| 500,000: thousands served; packets | 113; 10 | 396; 2.4 | 514; 1.2 |
| 750,000: thousands served; packets; µs of CPU | | 423; 2.1; 118 | 784; 0.7; 70 |

Served can pass offered, as a trial inherits its warm-up's queue. The keys were not loaded first, so many reads found none. In the last three rows links gather for up to 32 ms.

**Cells nearly double the peak, and do nothing at a rate that could keep within 10 ms.** There a node sends 70 entries a second, and even 14 links are cold. The price is that an attacker
who picks nine nodes can reach 5,151 majorities instead of 377. We had set the bar for that at twice the rate within 10 ms, so cells were dropped.

Nine nodes picked at random also do worse, since luck now comes in lumps. Over a week and ten seeds their majorities reached 1.75 times chance under an honest coordinator, and 2.00 under the
patient attacker. The test for pairing accused the honest one in every seed, so it would have needed changing too.

## Not built

| Idea | Why not |
|---|---|
| Keep the answering pair close, and scatter the third copy | An attacker needs only the pair, so it gains about as much as from cells. At Tidewater's load a link to a third copy carries under two entries a second, so gathering them would halve the packets only after a wait of a second, in which one slow follower stops the range |
| Routers that each serve one cell, and forward to each other | It adds a hop to every operation, and pays only where links between routers are warm: near the peak again |

**Wrong guess.** We expected the links between nodes to be the largest part, as they were in 0.2.0.
