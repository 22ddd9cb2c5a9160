# A router's threads share their links

> **Speed and scale.** Any number of threads has one link to each node, and no thread for it. In a cell that saves a seventh of all packets, and no time. **Not met:** the aims were 210,000 and 240,000 a second within 10 ms, and a peak of 300,000. Clients' sockets stand in the way.

## The problem

Each of a router's threads had a link to every node. On [450 nodes](../measurements/450-nodes-in-cells.md) packets on those links set the latency, so routers ran with one thread on six cores. That thread was full at 100,000 operations a second, which held the cluster to 3.0 million.

## Where a router's time goes

One profile of `f3e01d47`, with three nodes and four threads on six cores of a crowded 32-vCPU AMD guest. 2,048 connections had one `realistic` request each, and 101,000 a second were served.

| µs an operation | |
|---|---|
| Writing to sockets, nearly all of them clients' | 21.0 |
| of that, the *client's* half of TCP, which loopback runs in the sender | 6.9 |
| of that, waking the client's thread | 7.5 |
| Reading sockets, and polling | 3.6 |
| RESP, routing, seals and TLS | 11.0 |
| **The router** | **35.6** |
| Three nodes | 19.6 |

So two thirds of a router's work is for clients' sockets, and only more threads can do more of it. A tenth of the rest is for links.

## Options

| Design | Verdict |
|---|---|
| Front threads, and routing threads that each own some nodes | Not built. It was [the first design](router-threads.md), and cost a fifth more CPU for handing over each request. A read asks two nodes and a payment any number, so nodes can be divided only by cell, and not for payments. One cell then has one routing thread, which ends at [200,000 to 300,000](router-path.md) |
| Identical threads, and a thread for the links | Not built. A lone client would wait for two more wake-ups |
| **Identical threads, each of which serves the links as it turns** | Chosen. Only whole messages change threads. Admission, order, transactions and snapshots stay within one thread, as they were |

A frame says which *seat* the next messages have, and a node takes each seat for a guest of its own. So no message changed, and no role's logic. Each thread still has its own session and leases, whose messages now share packets.

A thread that finds the links in use leaves word, and the one that has them goes over them once more. Only one thread's wait ends when a link is ready: the last to fall asleep while it expects an answer. Mail that a thread has not collected counts against its sender, up to 1 MiB.

## Measurements

An idle 32-vCPU AMD guest ran each cluster three times, and its router was started again for each variant. Trials took 1.5 s. [A patch](shared-links.patch) gives threads their own links again. No request failed, and no answer was wrong.

The cell has 16 nodes and the router on 12 cores, data in memory, and 1,000 connections that send plain values one by one. Packets include the clients' two.

| The cell at 110,000 a second | p99, ms | Packets an operation | µs: all, and the router's |
|---|---|---|---|
| Four threads with their own links | 13.8; 9.4; 10.3 | 4.6; 4.8; 4.6 | 103, 33 |
| Shared, and each writes at once | 12.9; 12.8; 11.1 | 4.1; 4.1; 4.1 | 100, 32 |
| Writes wait up to half a round for another thread's | 13.5; 11.4; 11.7 | 3.9; 4.1; 4.0 | 100, 32 |
| Up to a round | 13.9; 12.7; 13.7 | 3.9; 4.0; 3.9 | 101, 33 |
| Six threads, half a round | 13.1; 14.0; 17.5 | 3.9; 3.9; 3.9 | 100, 37 |
| Three | 27; 26; 33 | 3.5; 3.7; 3.3 | 93, 26 |
| Two | 41; 39; 42 | 2.9; 2.9; 2.9 | 67, 18 |

Writes now wait for up to a round, but no longer than the network's round trip. That is little on loopback, where waiting gains nothing, and a whole round where packets are dear.

| Three nodes on six cores and a disk, with `realistic` | The peak of 2,048 connections, thousands a second | Eight clients |
|---|---|---|
| Two threads with their own links | 86; 86; 66 | 16; 16; 13 |
| Two, shared | 109; 93; 74 | 14; 14; 11 |
| Three, shared | 146; 148; 120 | 14; 13; 12 |
| Four with their own | 149; 175; 133 | 13; 15; 13 |
| Four, shared | 151; 182; 142 | 12; 12; 10 |
| Six, shared | 153; 157; 126 | 11; 12; 9 |

**A few clients lose an eighth,** since one packet now brings answers for two threads, and the first must wake the second. So [they now share one thread](threads-by-load.md).

**Wrong guess.** We took links for much of a cell's cost, and expected sharing them to raise its rate. Six threads now send no more packets than four, but crowded cores are always full: what one loop saves, another spends on shorter rounds.

## What stands in the way

210,000 on 12 cores allows 57 µs an operation, and 300,000 on six allows 20. At 145,000 the cell takes 78, of which the router takes 27. In the profile above, the exchange with the client alone takes over 20 µs, where [we had counted](rounds.md#the-problem) 6, and over half of that is the client's own work.
