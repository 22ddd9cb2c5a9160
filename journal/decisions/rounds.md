# Rounds

> **Speed and scale.** A loop that many links keep busy sleeps on the clock between turns, for as long as the round trip or its wait for a core calls for. A cell of 16 nodes holds about 100,000 a second near 10 ms, where it held 60,000. **Not met:** the aim was 210,000, and `realistic` and three nodes gain nothing.

## The problem

Short of its peak, a cell spends three quarters of its CPU on turns and packets. [The gap between turns](gathering.md) held only above 16,000 reads a second, which a node of a cell never reaches.
So 16 nodes took all of their 12 cores at any rate from 70,000 a second up, and what gathered did so in the scheduler's queues. That is the worst place, since some wait there ten times as long as others.

**The limit** is about 13 µs an operation: one exchange with a client, 0.8 packets between processes, and 2.8 µs of logic. That is 900,000 a second on 12 cores.

## Method

An idle 32-vCPU AMD guest ran 16 nodes with 1,200 copies each, and a router with four threads, on 12 cores. The load was 1,000 connections sending one by one, with 80% reads and Zipf 0.775 over 300,000 keys. Data was in memory unless a row says otherwise.
One program with thin LTO switched its design between trials of 1.2 to 1.4 s, so these only steered us. In the first two tables a second cluster ran on other cores. No answer was wrong. Times are the worse p99 of reads and writes, in ms.

## Fixed rounds

| Two runs each | 110,000 a second | µs an operation | On one shared disk, 50,000 |
|---|---|---|---|
| The old gap | 27; 26 | 100; 99 | 27; 36 |
| Rounds of 1 ms | 18; 14 | 95; 92 | 12; 15 |
| And the sync's end has a flush of its own | 16; 12 | 96; 92 | 10; 15 |
| Or packets to nodes are held until the sync ends | 18; 14 | 98; 95 | 12; 16 |
| That, and the router's turn is undivided | 17; 11 | 97; 93 | 12; 17 |
| That, with nodes' rounds of 1.4 ms | 14; 12 | 87; 80 | 11; 13 |

The last four rows have no [early entries](early-entries.md). Turning those off by itself later showed no gain in memory, and a loss on the disk, so they stay.

**Three nodes only lose.** Rounds of 1 ms took their median write at 130,000 a second from 3.9 to 5.6 ms to 8.1 to 14, and saved a sixth of the CPU. Their few links already carry batches. So rounds go by the number of links that are heard.
The log's own gap stays for the same reason: without it their median write was 4.3 to 9.8 ms. In rounds the log gets one buffer for each sync, so that gap is zero there.

## The first rule, which failed

A round was a fifth of 1 ms for each link beyond three, up to that millisecond, or up to the round trip if that was longer. [The patch](rounds-fixed.patch) applies to `0d9a2318`.

| Four runs each | 110,000 a second | 48 clients in closed loops, thousands a second |
|---|---|---|
| `99e6cc69` | 26; 23; 19; 21 | 41; 53; 49; 50 |
| The rule | 15; 15; 16; 16 | **25; 26; 26; 26** |
| Without early entries, and up to exactly 1 ms | 16; 9.6; 15; 16 | |
| The same, and no packet is held for the sync | 12; 11; 13; 16 | |
| Up to 1.5 ms, and packets are held | 12; 11; 12; 12 | |

Forty-eight clients fill a round, though each waits for its answer. They then left half the cores idle. And the best length differed with the load: about 0.5 ms at 70,000, and 1.4 at 110,000. **No count of links can tell when waiting pays.**

Holding packets for the sync saved no CPU that we could see, so it went. By count it would save a fifth of the packets between nodes at full size, if syncs take under a third of a round. That is not measured.

## The rule that we kept

A round shortens a request only by taking it out of a queue. So a loop asks the kernel, at each tick, how long it has waited for a core, and lengthens its rounds while that is over a set share of its time. A loop with a core to itself never waits, and gathers only by being busy.

| The share, in four runs | 80,000 a second | 115,000 | Nodes' rounds then, ms | 48 clients, thousands a second |
|---|---|---|---|---|
| No rounds, and no gap | 14; 16; 18; 16 | 20; 24; 22; 20 | | 44; 41; 50; 46 |
| 10% | 12; 12; 9.5; 10 | 16; 17; 14; 15 | 1.1 to 1.5 | 32; 30; 35; 35 |
| 20% | 12; 12; 11; 10 | 12; 11; 11; 10 | 0.8 to 1.0 | 40; 40; 44; 47 |
| 30% | 11; 14; 9.0; 9.9 | 12; 11; 11; 10 | 0.5 to 0.7 | 45; 46; 48; 50 |

On the disk at 80,000, 20% gave 14 and 17 ms, and 30% gave 24 and 20, against 28 and 19. We took 25%. Leaving cores unclaimed made no difference.

**The round trip** is the other reason to wait: on a slow network a round adds little, and packets may be scarce where no loop waits for a core. A probe's time includes its peer's round, and the asker sees the answer only at its own next turn. Both would feed back.
So one round in each 100 ms ends just when the answer is due, and the length moves so that a quarter of the answers are in time. That settles at four thirds of the trip without the peer's wait. A median would settle at twice, and a mean of what the asker sees would never settle.
On loopback it stays at 0.3 to 0.5 ms.

**Phases** are free. Each round begins a length after the last did, so a loop that had to wait for a core has moved away from the loop that held it. We did not try phases on a common grid again.

**The sync.** The loop flushes again when its sync ends, if that is before the next round. It waits only while it would have slept. Syncing in the loop itself would save two switches more, but the log's thread is only 4 µs of 79 under rounds, and a hung disk would hang the loop. We did not build the log on `io_uring` for the same 4 µs.

## Against the release

Three runs in turns, of 2 s at each load, with a second cluster on other cores. The new build also has the other changes since `99e6cc69`.

| | `99e6cc69` | With rounds |
|---|---|---|
| The cell's p99 at 60,000 a second | 11.3; 9.2; 9.4 | |
| At 75,000 | 12.0; 13.8; 11.1 | 10.1; 9.7; 10.5 |
| At 105,000 | 29; 27; 23 | 11.3; 9.8; 10.8 |
| At 130,000 | | 18; 16; 16 |
| With `realistic`, at 130,000 | 11.6; 15.8; 8.6 | 10.2; 8.8; 6.1 |
| At 160,000 | 18; 16; 19 | 16; 18; 227, serving 149,000 |
| One client's median write | 0.8; 0.8; 0.8 | 0.8; 0.9; 0.9 |
| Eight clients, thousands a second | 14.9; 16.4; 16.1 | 16.2; 16.3; 16.1 |
| Forty-eight | 44; 44; 44 | 43; 44; 43 |
| The slowest request when a node is paused, at 70,000 | 1,016; 1,036; 1,114 | 1,036; 1,114; 1,012 |
| When another is then killed | 1,147; 1,139; 80 | 57; 80; 57 |
| Three nodes on six cores and a disk, with `realistic` at 150,000 | 12.7; 12.4; 12.0 | 15.1; 16.8; 11.6 |
| At 190,000 | 29; 13; 12 | 14; 12; 17 |

No request failed in either fault. Rounds hardly began under `realistic`, whose load falls on a few nodes, and never on three nodes.

A router counts the links that it hears in the middle of a turn too. With its rounds off, p99 at 105,000 was 14.3, 11.6 and 12.4. Giving it 64 µs more for each link made 11.2 to 12.2 there, and 11 to 15 at 130,000, so that is not built.

## What stands in the way

**Rounds remove queues, and not work.** At 105,000 an operation takes 107 µs, as it did, and the cores are full. Fixed rounds of 1.5 ms took 70 to 79 µs at 110,000, but a write waits for about four rounds and a sync, so its median was then 8 ms.
In one profile of eight nodes in rounds, 30 of 79 µs went on packets and system calls, 4 on the log, and 10 on background threads. No function of ours took 2 µs. So 210,000 within 10 ms needs fewer hops for a write, or fewer links: a router's four threads each have their own. We built neither, and traced none of the stalls under `realistic`.

On 450 nodes in cells, at 1.5 million a second, a build with rounds sent 1.55 packets an operation for 1.64, and its loops waited a third less for a core. Single requests' p99 was 526 and 339 ms for 580 and 455, which is within the noise. Routers' links set that time.

## What went, and what stays

The gap between turns is gone, and with it the counting of clients' reads. Three nodes were no slower without that. [The gap on routers' links](cold-links.md) stays: at 450 nodes such a link carries 200 messages a second, and that gap is up to ten rounds long. So does [one packet in flight](one-packet-in-flight.md), which is for round trips of 150 ms. Nothing that we measured shows rounds to cover either.
