# A router's fallback has a budget

> **Speed and scale.** Pings that went past late forwarders filled the routers' networks on 1,000 nodes. They are now rationed, and a router's packets no longer grow with its links or its lateness. A model shows the loop, and its end. **Only a large run can show the gain.**

## The problem

[1,000 nodes](../measurements/1000-nodes-in-cells.md) served 1 million operations a second of 3 million. These are that run's records of the routers' machines, as medians for each second. Packets are in thousands.

| Offered 3 million, with wide gaps | Packets out; in | Bare round trip, ms | Requests over 200 ms old | Of those, on direct links |
|---|---|---|---|---|
| One thread, steady | 12; 10 | 4 | 12,000 | Under 1,000 |
| The default threads: the first second | 19; 16 | 16 | 33,000 | Under 3,000 |
| The second | **29; 21** | 59 | 510,000 | Under 3,000 |
| The sixth | 28; 22 | 53 | 410,000 | 19,000 |

**We had blamed requests that went direct, but those came last.** The extra 10,000 packets came first. By the code they are pings: a node that owed an answer for 120 ms was pinged direct, every 60 ms, by each thread. A request there takes about 100 ms. With four threads a node hears from each only 25 times a second, so no other answer ends its silence.
One full thread was spared, since it has four times the requests for each node, and its long turns make ticks rare. No counter told of these pings, and `direct_pings` now does.

Three more things fed the loop.

- A forwarder's delay counted as its nodes' silence, so they were taken for down, and their reads took the log.
- After 1.5 s without either forwarder a router went direct, even if all its forwarders were as late.
- Gaps had fixed bounds. So 60 routers sent each other twice the packets of 30, a forwarder that took over a cell sent twice as many to nodes, and a full network slowed neither.

## What changed, and what each part gains

[The model](../../data/router/tests/router/full_network.rs) runs a real router, forwarder and receptions for 1,005 nodes, in simulated time. Its machine has 12,000 packets a second to spare, as those had. [A patch](bounded-fallback.patch) switches each part off. Triples are failed reads, nodes taken for down, and forwarders left.

| | A queue of 100 ms, once. A second later: harm; direct messages; the queue in ms | Its own network slows to 800 ms, in 4 s: the same |
|---|---|---|
| All off | 0, 33, 0; 10,672; 911 | 206, 1,089, 1,050; 55,022; 1,000 |
| Only the ration: 100 direct pings a second, for the longest silences | 0, 3, 0; 266; 0 | 0, 7, 1,620; 8,551; 944 |
| **All on** | **0, 0, 0; 266; 0** | **0, 0, 0; 516; 0** |
| Without the ration | 0, 0, 0; 9,415; 902 | 127, 0, 317; 16,016; 1,000 |
| Without excusing a node for twice its forwarder's delay | 0, 17, 0; 266; 0 | 0, 8, 0; 516; 0 |
| Without staying when most forwarders are late | 0, 0, 0; 266; 0 | 0, 0, 1,590; 8,734; 948 |

The old code needed no push: this load alone filled the queue within a second, and it stayed full. A node whose direct ping has won is also pinged no more, which saves the ration and changes none of these figures.
Under that load a stopped rack is found in 0.66 s, and a stopped forwarder is left in 0.46 s, by the same rule as before.

**The price.** A forwarder that answers probes and withholds all else was left after 1.2 s, and now after about 1.5. Under that load 7 of its 30 nodes were taken for down until their direct pings came back. If most of five or more forwarders stand still, a router goes direct only when their links close, after about 4 s.

**Gaps** are not in the model. Their bounds grow with a loop's busy links beyond 30 routers or 16 nodes, and with a round trip beyond 40 ms. So 60 routers get 16 ms, which took their packets to each other from 15,300 to about 8,000 a second in that run. The rest is calculated: a forwarder of three cells sends 5,600 packets to them, and not 15,000.

**Threads.** Two served 2.9 million there, and four did not. Beyond a third of the cores, a router now takes another only if its turns are half as long as the round trip to its forwarders, or as long on crowded cores. That should leave those machines with two. Without forwarders nothing changes.
Threads also tell each other where they were redirected. Two cold threads had 5.2 million redirects in a trial, where one had 2.4 to 3.8. **Neither change has been timed.**

## On one machine, it costs nothing

`scripts/cold-links` with 90 nodes and 12 routers of one thread, on 32 cores, with data in memory, thin LTO and trials of 2 s. Three runs of each, alternated. Times are reads' p50/p99 in ms. No request failed, and the ranges overlap, so this shows no gain either.

| | Before | After |
|---|---|---|
| 500 a second, p50 | 1.5; 1.8; 1.6 | 1.5; 1.5; 1.6 |
| 100,000 | 12/60; 15/36; 11/23 | 10/21; 14/30; 11/29 |
| 400,000 | 68/173; 78/180; 64/157 | 51/136; 72/165; 59/142 |
| Served of a million, in thousands | 478; 435; 488 | 545; 418; 489 |

## Not built

| Option | Why not |
|---|---|
| Gaps of two round trips, as in the trial | A probe's answer waits for the gap, so they would climb to their bound on a quick network too |
| One thread in every large cluster | It ends at 60,000 operations a second on those machines, where two halved a single request's median |
| No verdict on a node before its direct ping | A lost site's 335 nodes would wait 2 s for the ration |
| One session and one set of leases for all threads | Leases are 13 messages a second for each thread and node, and take no packets of their own. Sharing them changes what a read rests on |

## What stands in the way

The 309 failures in [a rack's loss on 450 nodes](../measurements/where-requests-wait.md#a-rack-is-cut-off-at-15-million-a-second) are untouched. Old requests were then at a few starved nodes. In one second 3,700 of them were reads that had gone on to the log, so routers may add to that load.
