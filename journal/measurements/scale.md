# What broke at scale

> **Speed and scale.** What broke with hundreds of nodes.

Figures here are from virtual machines whose traffic passes through user-space tunnels, unless marked. Current figures are
in [docs/operate/performance.md](past-performance.md).

## Fixed timeouts made overload worse

With 150 nodes on 10 machines, a closed loop of 3,000 requests in flight gave 77,000 operations a second. At 12,000 in
flight it gave 29,000, and an open loop of 200,000 a second got 11,000.

Our first guess was the nodes' CPU, but they used a fifth of their machines. Each machine's network topped out near 25,000
packets a second. Past that, round trips exceeded our timeouts, and every timeout made more packets: a read asked its
second witness after 30 ms, followers were probed, and healthy leaders were voted out.

Each node now tracks the median round trip to its peers and adds four of them to every timeout. The median matters: one
paused peer must not slow the verdict on itself. The router's own timeouts are still fixed.

## Each voter waited out its own timeout

When a rack of 15 nodes was paused, the slowest request took 1.77 s, against about 0.5 s in a cluster of six. Routine pings
are 4 to 11 s apart at that size, so a node learns of a silence only from a hint. The router waited 280 ms, the first voter
probed for 400 ms, and its trial election made the second voter probe for another 400 ms. A node now needs only 150 ms of
silence when someone else has already waited.

## Waking costs more than working

At the target of 3,333 operations a second per node, spread over hundreds of peers, nearly every message arrives alone. An
operation takes about 4.4 messages and 0.6 syncs.

| 30 nodes, 100,000 operations a second, one 32-core machine | Operations per CPU-second | Read p99, ms |
|---|---|---|
| A turn for every event (`adaf812`) | 6,055; 6,021; 6,041 | 46; 41; 36 |
| Turns at least 0.5 ms apart (`9d2563a`) | 8,092; 8,351; 8,276 | 18; 24; 9 |

We expected pacing to cost latency, and it gained some, because 30 processes stopped fighting over cores. It applies only to
a busy process with 24 links or more. In a small cluster it would slow clients that wait for each reply, and gain nothing.

We considered these and did not build them:

| Idea | By arithmetic | Why not |
|---|---|---|
| The witness forwards a read's reply to the router | 0.8 fewer messages an operation | The leader no longer knows whether a read was answered, so a lost witness costs a router's timeout |
| Send to the second follower only with other traffic | 0.4 fewer messages, a third fewer syncs | One slow disk then delays every write, and the third copy lags by design |
| Fixed guardians confirm all of a node's reads | Confirmations batch at any size | An election would depend on nodes outside the range |
| One link per pair of machines | Large batches on our test machines | The target cluster has one node per machine, so it would improve only the test |

## Copying real ranges

Five nodes, 40 ranges of 228 MB, one node killed: 24 repairs took 25.5 s. We had expected the disk or the network to be the
limit. It was the event loop. On the receiver a third of its time went to first touches of memory and a fifth to the row
cache, which copied rows filled. The sender allocated twice per key. Packing each piece into one buffer and bypassing the
cache brought it to 20.0 s (one run each, and the second with half the memory).

The loop then still handled every copied row, and saturated at about 220 MB/s in and out together.
[Copying ranges](../decisions/copying-ranges.md) tells what came next.

## Everyone verifies every receipt

On 10 machines, 150 nodes finished 18,003 repairs in under 6 s, and we assumed that 450 on one machine would be only a few
times slower. With about ten cores to spare they managed 75 a second. A profile showed signature checks and map replay:
435 nodes each signed two small batches a second, and all 450 verified each one, so the machine's cost grows with the square
of the cluster. We spaced batches by the cluster's size. On 32 idle cores the rate is now 300 a second, but we did not
measure the old spacing there, so the gain is unknown.

Followers could skip those signatures, since three approvers have checked them. We kept the check: without it, three stolen
approver keys could forge a receipt and point routers at any node. [A flood of repairs](../decisions/repair-flood.md) tells what came next
on one machine, and [congestion](../decisions/congestion.md) what broke when 450 nodes first ran on separate ones.
