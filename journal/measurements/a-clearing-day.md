# A clearing day, and the last large runs

> **Speed and scale.** 450 nodes peak at 3.3 million, and a rack's loss fails 2 requests. 1,005 nodes no longer collapse, and peak at 5.4 million. **The clearing day fails:** the busiest bank's node refuses payments, the feed lagged without end, and no backup ended within the minute.

## The questions

The feed, a backup and a drill had never run beside 450 nodes, and transfers had not passed 30,000 a second there. One machine cannot hold that load.

1. Do 450 nodes carry 1.4 million plain operations and 100,000 transfers a second?
2. What do the feed, a snapshot and a backup add, and do they keep up?
3. With all of these on, what does a rack's loss fail, and is an attack in it reported within 10 s?
4. Is [the collapse of 1,000 nodes](1000-nodes-in-cells.md) gone, now that [a router's fallback has a budget](../decisions/bounded-fallback.md)?
5. Do feeders that read a page ahead keep up with 180,000 busy ranges?

## Method

It is that of [the earlier runs](where-requests-wait.md#method), with default settings, and the steps in [`scripts/full-size`](../../scripts/full-size/README.md). Each figure is one trial, and each run had machines of its own, so differences between runs include the machines'. Pairs are p50/p99 in ms. Triples are seconds from the cut, for half, 90% and the last.

| Run | Build | Nodes | Core-hours |
|---|---|---|---|
| First, to find what to mend | `4485502a` | 450 | 65 |
| Second | `d9361695` | 450, which lost three racks in turn | 90 |
| Large | `d9361695` | 1,005 | 223 |
| The feed alone | `6fc6804c` | 300, with 180,000 ranges | 34 |

No answer was wrong, and all 910,157 recorded writes read back right. Nobody verified the feed's archives or the backups. The last build has one more change, to [the rounds of images](checks-that-failed-by-chance.md).

## Steady load

| Nodes | Offered, millions | Single requests | Transfers | Failed | Packets; µs an operation |
|---|---|---|---|---|---|
| 450, the skeleton | 1.5 | 19/68 | | 0 | 1.22; 26 |
| 450 | 1.5 | 44/208 | | 0 | 1.30; 121 |
| | The peak: **3.35** | 75/393 | | 68 | 0.57; 63 |
| | 1.4, and 100,000 transfers | 59/293 | 266/1,466 | **61,701** in 5 s | 1.32; 146 |
| The first run's | The same | 87/526 | 455/2,902 | 104,916 | 1.25; 158 |
| | 1.4, and 30,000 | 56/219 | 189/477 | 0 | 1.30; 138 |
| 1,005 | 0.6 | 36/155 | | 0 | 4.57; 531 |
| | 3 | 61/412 | | 671 | 1.32; **136** |
| | The peak: **5.37** | 100/580 | | 346 | 0.76; 83 |
| | 1.47, and 30,000 transfers | 59/253 | 189/740 | 0 | 2.49; 280 |

An operation costs 1,005 nodes 1.12 times what it costs 450. Packets between routers and nodes stayed at 0.2 for each operation, where the collapse had 2.0.
**The large run has no skeleton:** its kit had a stale program, from before the fix for fewer routers than cells.

A read on 450 nodes spends 41 of its 48 ms on the network, and a write 40 of 72, with 31 on syncs and its copies. Bare round trips there take 4.9/40.

A snapshot of a million ranges took 10.4 s beside the last row's load, and failed no request. It had taken 96 s, and failed 220,545.

## A rack is cut off

The limits are `dead_after` of 10 s, plus the time of the repairs at the hardware's speed, as [counted before](1000-nodes-in-cells.md#a-rack-is-cut-off-at-3-million-a-second).

| | 450 nodes at 1.5 million | 1,005 at 3 million |
|---|---|---|
| Lost peers left out, so that keys are writable | 0.9, 1.0, 1.1 | 1.0, 1.1, 1.4 |
| Deaths | 10.9, 11.1, 11.1 | 12.9, 14.0, 14.0 |
| Orders signed | 12.9, 13.5, 13.7 | 19.9, 24.7, 48.2 |
| Machines' last change of members | 25.4, 26.7, 26.9 | 45.1, 51.3, 53.0 |
| **Repairs in the log** | 18,052: 18.6, 24.1, **27.4** | 44,932: 33.5, 42.0, **54.3** |
| The limit | 10.5 | 11.3 |
| **Failed from the cut** | **2** of 51 million | **7,626** of 168 million |
| The slowest request, s | 3.5 | 4.1 |
| Single requests: before; in the repair | 46/241; 51/266 | 68/293; 87/501 |
| *Nodes' machines, up to the 90%:* computing | 21% | 22% |
| Sending: the product's kernel time; tunnels and the rest | 13%; 39% | 11%; 39% |
| On disk; taken by the host; idle | 2%; 5%; 20% | 2%; 5%; 21% |

**Why the last were last.** On 450 nodes there is no tail: half of the machines ended within 1.5 s of the last. Nodes' loops ran for a quarter of the time and waited for a core for two fifths, so [repair kept to its slow pace](../decisions/repair-on-a-full-loop.md). On 1,005, 66 moves stalled and were ordered again. All failures came between seconds 29 and 48, and only one machine's live nodes were ever left out. It was the last to end.

## The clearing day

Each had 1.4 million plain operations, six feeders, a backup, snapshots, and the drill `false-death` from the first repair on. In the second run they followed the plain loss, so they began with 435 and 420 nodes. There the cut's time is taken from the first death, less 10.4 s, since lost racks still heard each other.

| Transfers a second | 50,000, first run | 50,000 | **100,000** |
|---|---|---|---|
| Lost peers left out | 1.1, 1.4, 1.5 | 1.0, 1.2, 2.0 | 1.3, 1.5, 1.9 |
| Machines' last change of members | 33.0, 45.1, 49.7 | 29.4, 34.5, 35.3 | 31.3, 39.7, 40.0 |
| Repairs in the log, against a limit of 10.5 | 24.3, 30.5, 49.9 | 22.2, 28.3, 35.6 | 24.6, 30.6, 41.3 |
| The load ended at | 41 | 40 | 32 |
| Transfers that failed before the cut | 11% | 6% | 30% |
| From the cut | 720,495, or 34% | 281,800, or 14% | **1,234,560, or 37%** |
| Plain requests that failed from the cut | 165,550 | 15,276 | 72,892 |
| Never sent, as the generators fell behind | 9.9 million | 970 | 8.9 million |
| Single requests in the repair | 87/1,330 | 82/945 | 91/1,539 |
| **The attack was reported after** | 0.57 s | 0.33 s | **0.55 s** |
| Snapshots, s | 4.5; 36 | 5.0; 8.5 | Three attempts failed, and the fourth ended after the load |
| The backup after a minute | 18% | Not ended | 4% |
| The feed | No loaded beat | One beat | None |
| *Nodes' machines, up to the 90%:* computing; sending | 27%; 49% | 30%; 47% | 28%; 43% |
| On disk; taken by the host; idle | 1%; 6%; 18% | 1%; 5%; 16% | 1%; 5%; 22% |

No harmful command took effect. The drill's two attacks had the coordinator changed twice, and some 2,000 to 3,700 orders were refused meanwhile.

**Why the last were last.** In the second run one machine was in 26 and 29 of the last 30 moves. It was 5 to 8% idle, the host took a tenth of it, and its nodes were left out 67 times. We take it for a busy bank's, and did not confirm that.

**The banks.** The busiest of 32 gets a sixth of the transfers, and one loop runs them all. That loop gets about half a core here. In the first run its overload spread: failures of plain requests grew until the load ended. With [fewer reminders and bounded recoveries](../decisions/a-slow-banks-reminders.md), they ended with the repair at 50,000, but not at 100,000. We had predicted that 50,000 would hold, and it did not.

**The backup** copies each range by itself, so with ranges of 30 KB it is bound by round trips: 500 ranges a second in the first run. Each first waits for a snapshot.

**The feed** had [three faults at this size](../decisions/feeders-of-a-large-map.md), of which the second run had only one mended. With all three, 300 nodes served 930,000 plain operations and 20,000 transfers for 50 s with no failure, and the lag was 29 to 32 s in the last 8 s. It has not run so on 450 nodes, or beside a rack's loss.

## What stands in the way

| Target | The cause |
|---|---|
| p99 of twice the skeleton's, and 45 µs | Machines spend half their time on packets, and nodes' loops wait for a core for two fifths of it. The product's own work is 121 µs at this load and 63 at the peak, so most of it is spent on turns |
| Repair in 21 s | The same full loops set its pace. That pace [trades time for clients' latency](../decisions/repair-on-a-full-loop.md) |
| A clearing day with no failure | One account's payments run on one loop. It needs a core of its own, or its payments summed before they reach it |
| A feed that lags by a second or two | The first feeder closes every beat and gathers a share on one thread, which was full. Shares by cell would divide both |
