# A slow bank's reminders

> **Speed and scale.** With long round trips a leader named every lock and outcome ten times a second, and a bank that fell behind was sent entries for each of them. It now names only unusual ones, which halves the sweep's cost, and recoveries follow the bank's window. **Not run at full size.**

## The problem

On 450 nodes, with 1.4 million plain requests a second, the busiest of 32 banks has a sixth of the transfers. These are the shares of a core for which nodes' loops ran. They waited for one for 0.4 more, so about 0.55 is all that they can have.

| Transfers a second | The median node | The busiest | Failed |
|---|---|---|---|
| 30,000 | 0.24 | 0.44 | 0 in 5 s |
| 100,000 | 0.26 | 0.59 | 102,027 in 5 s |
| 50,000, with a feed, a backup and a rack's loss | 0.29 | 0.50 | 766,593 in 50 s. They rose until the load ended |

So a payment cost its bank's leader about 40 µs. [An earlier count](one-row-of-locks.md#the-problem) on one machine gave 8 to 13.

## A model with distance

Six nodes and four routers ran on one machine, with 20 ms added to each packet's way. The kernel had no `netem`, so [a tunnel](a-slow-banks-reminders.patch) held the packets. At 10,000 payments a second through one bank the median was 375 ms, and **20% of the busiest loop's 3,533 samples were in the sweep for old locks.** The rest was as flat as ever.

The sweep names each row that it has seen twice, 100 ms apart. On one machine hardly any lasts so long. Here a lock lasts 250 ms and an outcome 500, so each was decoded, routed, sorted and named several times. That cost is the rate times the latency, and so grows as the node falls behind.

Reading on showed two more loops, which we did not measure:

- A `Forget` that failed left its outcomes to be cleared away singly, with two entries at the bank for each.
- A row of 5 s is named to another router at each sweep. Each driver could have 4,096 recoveries, so 90 could aim 370,000 `Resolve` entries at a bank that was already late.

## What was built

- **A row of a usual age is named only to a router that has gone quiet.** Usual is up to twice the age that nine tenths had, of those that have just ended. With few rows, or quick ones, nothing changes. A dead router's locks still go within a second. The sweep also keeps its rows in a hash table, in place.
- **A failed `Forget` is gathered again,** for 7 s. Longer would hold up an embedded client's close.
- **A home has four recoveries for each step of its window,** and four in all while it seems down or has stalled.
- A row goes to the store after 32,768 later ones, and not 8,192. A bank's outcomes at 17,000 a second would otherwise mostly be stored, and then deleted.

In the model at 10,000 a second, the sweep took 20; 24; 23; 33% of the busiest loop before, and 11; 15; 11% after. What is left is the scan itself, and a lookup for each row. **The machine was too crowded to show a gain in rate or latency.** Medians were 375 to 1,098 ms before and 397 to 553 after, with 0 to 39,248 failures and 0 to 46. One more run of the new build ended with no report, and we did not keep its output.

In a simulated cluster whose writes take 120 ms to arrive, 250 payments have rows named to their own router 20 times, and 1,295 without the rule. Our first test of that looked in the wrong list of messages, and passed with the rule taken out. The other three changes were not measured.

## Rejected without building

- Sweeping seldom when there are many rows, or naming no outcome for a second. The first keeps a dead router's locks for longer. The second leaves the customers' nodes naming every lock.
- Naming an old row to a helper only once a second. Locks would then outlast an outage by that much.

## What failed

With eight routers the tunnel's one thread took 0.6 of a core, and steps took several times as long as they should. In other runs the host took up to a quarter of the cores, and payments fell to 1,000 to 2,000 a second on idle nodes. Perhaps windows took those stalls for queues. We did not trace it, and the model gave no figure for recovery after a stall.

## What stands in the way

One loop runs all of a bank's payments, beside its share of everything else. With 90 drivers it also gets about 2,000 entries a second, whatever the rate. A bank with more than its leader can run needs several accounts.
