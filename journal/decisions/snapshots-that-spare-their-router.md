# Snapshots that spare their router

> **Speed and scale.** The driver sorted the whole map in every attempt, and starved its own router. It now takes ranges as it asks them. With made-up nodes a million ranges take 9 to 12 s, where they took 21 to 71, and no turn is over 40 ms. Real machines have not run it.

## The problem

[On 1,000 nodes](../measurements/1000-nodes-in-cells.md#a-snapshot) a snapshot took 96 s and ten attempts, and failed 215,000 requests at its router. We had suspected the nodes' lists.

That router's records show more. Its one thread ran for 94 to 100% of the time from the command to the last attempt, even for the 18 s in which its machine had almost no traffic. It served next to nothing after the first second. So the cause was its own work, and it came before any range was asked.

## Causes

| Cause | Why it hurt | Change |
|---|---|---|
| An attempt sorted the map by leader while it armed the nodes: 16,384 ranges, with 20 ms between the pieces' *starts* | A piece took longer than that, so every turn had one. A turn reads 2 MB, and the lists are 42. Sessions' letters and clients' answers waited behind them. A lost attempt began again at the first range | Nothing is sorted before the moment. A round takes the next piece once it has sent the last |
| A range cost that piece five searches of the map, and each of those was two, since a first key ties with its prefix | Searches were 41% of a profile of the benchmark, whose made-up nodes search too | The map is walked in order. A range's candidates need no search, and a tie ends at the first route. Clients' first requests to a range gain too |
| Nodes whose lists had not been read after 400 ms were asked again | The second copies were in the way of the pause | In a large cluster, only once no list has come for 400 ms |
| All lists were put in a set and a table | Turns of 23 to 109 ms | They stay as they came. A range's change is looked up in the latest of its voters' |
| With two nodes silent, each check of the ranges began again, and could come at every result | Up to a pass over the map for each | One pass for each round, 32,768 ranges a turn. It stops at a range that depends on those nodes, and goes on from there |
| The whole window left in one turn, and could take over half of a thread's memory for requests | Clients waited, or would have been refused | 2,048 a turn, and beyond 128 only while two thirds of that memory are free. The window may now be 32,768 |
| Each step that is given up leaves a fence, and each write went through all fences | A stall could feed itself. On a crowded machine the old driver had a turn of 7 s, with these comparisons in its profile | Fences are disjoint, and in a tree |
| The table of requests was read once for each node that was lost | That router lost nodes 3,827 times | Once for all that were lost together |

No message changed, and no rule of exactness. A proof is still a listed change. A range that has passed the check stays passed, since the nodes that count only become more.

**So the attempts that failed were most likely the driver's own doing.** It read the lists too late, and answered sessions too late. We infer that from its records, since the benchmark has no sessions. A starved node still adds 1.6 s of silence to the arming, and a router that cannot answer within 880 ms still costs an attempt.

## Measured

`cargo bench -p countersign-snapshots` runs the real driver and router against made-up nodes. They answer after 150 ms, and two never do. The clock counts the thread's work once, or three times for a poorer core that clients share. It has no clients, sessions or forwarders. Three alternating runs on a quiet machine:

| Nodes, ranges; work counts | Made in, s: before | After | The longest turn, ms: before | After | Work, s: before | After |
|---|---|---|---|---|---|---|
| 450, 180,000; once | 6.1; 5.8; 5.8 | 5.0; 4.9; 4.9 | 121; 76; 69 | 9; 6; 6 | 0.9 to 1.2 | 0.4 to 0.5 |
| Three times | 8.3; 7.5; 7.1 | 5.1; 5.1; 5.1 | 257; 231; 182 | 24; 22; 19 | 0.9 to 1.2 | 0.4 to 0.5 |
| 1,005, a million; once | 21.5; 20.6; 21.0 | 9.0; 9.0; 9.1 | 144; 142; 151 | 10; 9; 12 | 8.4 to 9.4 | 2.4 to 2.9 |
| Three times | 69.9; 66.9; 70.9 | **12.0; 11.7; 12.3** | 693; 576; 646 | 37; 29; 35 | 22 to 23 | 2.6 to 2.8 |

About 2.5 s of each are the invitation, the silent nodes and the end. Most of the rest is the window: a million requests, 32,768 at a time, need 4.6 s of round trips.

The changes were not timed one by one. An earlier version still indexed the lists, and had a window of 64 requests for each member in place of 32. It took 4.2 and 4.6 to 4.8 s for the small cluster, and 7.7 to 8.2 and 12.8 to 15.0 for the large one, with 2.9 to 3.9 s of work and turns of 77 to 248 ms. Its router was cold, which some of those turns came from. So the wider window would gain about a second. We left it, since clients queue behind it at nodes and forwarders, which this benchmark cannot show.

**The table's build looked in the leader's list first.** That changed which ranges are asked twice, and seed 1 of the simulator's `slow` mode then failed 31 of 8,012 requests, beside a starved node and a lost rack. The driver now chooses as it did before, and the seed passes. That is no cure: [one such seed in twelve](snapshots-by-epochs.md#measured) failed already, and we did not trace this one. The present choice has not been timed, and may miss the caches more.

## What stands in the way

**One thread still asks every range.** That is 2.4 to 2.9 µs each, and 290 MB for a million. A request needs four MACs, about 0.5 µs by calculation, and the rest is mostly misses of the processor's caches. So a thread that has a third of a core for it misses 10 s at a million ranges.

| Not built | What it needs |
|---|---|
| Routers that took part each prove a slice | Any router's seal on a proof, where today only the driver's counts, and letters that carry listed changes. The driver would ask whatever they leave. Sixty would need 0.05 s each |
| One request for each node | Followers that check a proof against their own lists, and a way round those that were late for the arming |

Both change what copies accept, and would run only at sizes that the simulator does not reach. We had no time to model either.

**A snapshot waits for the payments that it holds.** On 450 nodes, before these changes, one took 4.5 s. Another took 36.5 s while a rack was lost and banks' leaders were overloaded: its first pass took 7.9 s, and ranges then waited 69 times for unfinished transactions. Only quicker payments can shorten that.

## Backups

In that run a backup with `--parallel 256` did 500 ranges a second, and stood still for seconds when the rack was cut off. Any failed export was taken for a slow link, so all went one at a time, behind the range that was down. A failure now counts only if fewer than 32 other batches were answered meanwhile. Only a unit test shows that.

Its rate is that of an export, three stored objects and a release, one after another for each range. That matters for ranges of 30 KB, and not for real ones. Shares multiply it.
