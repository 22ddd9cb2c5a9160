# Leaders and splits that follow the load

> **Speed and scale.** Leaders compare their nodes' work, and hand over or split.

[One cost](one-cost.md) has since replaced this design.

**Problem.** Leadership went by a fixed order, and a range split after five seconds over its load, counted in commands. A hot spot that moves every five seconds was never
caught: most of the traffic lay on one range, its leader and its second. A scan or a megabyte counted as one `GET`.

| Option | Outcome |
|---|---|
| The coordinator places leaders | Not built: it would hand a hostile coordinator every range's leader |
| Only split sooner, and let the fixed order spread the pieces | Not built: each split by load draws a window and so copies data, even where the nodes are even already |
| Hand a range over if that lowers the busiest voter's load | Built first (`db99a8b`). With reads alone, a hot spot still had one leader after 2 s: a leader and its second are equally busy, and any one change relieves only one of them |
| **Hand over while that lowers the sum of the squares, and split at once only what is too heavy to place** | Kept (`74eae51`) |

Routers used to ask the first other voter in the range's order, so that voter served every read whoever led. They now ask the one after the leader.

Work is counted and not timed, as in [turns](short-turns.md), so the simulator sees the same choices. A peer's figure is up to a period old. So the busiest voter acts after two uneven periods,
the next after four, and the last after six, which needs no agreement on the time.

In simulated time, a hot spot in one range is in four pieces after 0.8 s and led by all three nodes after 1.0 s. Three hot ranges of one leader part after 0.4 s, and are even after 1.0 s.

## On real processes

Three nodes on six cores of a separate machine, under `bench --workload realistic` for 30 s straight after loading. The figure is the busiest loop's CPU time over the mean, averaged over half seconds.

| Offered a second | The other program | Its figure | Following the load | Mean CPU time of a loop: before, after | p99, ms: before, after |
|---|---|---|---|---|---|
| 80,000 | Splits after five seconds | 1.10; 1.09; 1.10 | 1.06; 1.05; 1.05 | 55%, 56% | 130 / 197 / 69, 236 / 226 / 44 |
| 100,000 | Never splits by load | 1.12; 1.16; 1.15 | 1.06; 1.07; 1.07 | 56%, 61% | 214 / 401 / 113, 317 / 207 / 311 |
| Flat out | Splits after five seconds | 1.08; 1.06 | 1.05 | 78%, 80% | 24 / 27, 25 |
| Flat out | Never splits by load | 1.09; 1.10 | 1.06 | 69%, 69% | 28 / 34, 35 |

The loops are more even, but **no gain in speed was shown.** Flat out it served 153,000 against 155,000 and 146,000, and later 139,000 against 159,000 and 150,000. No loop was full in any of these, and the machine's
tails varied too much to rank. More hot ranges make smaller batches, which costs CPU. That is why nothing moves or splits early while the voters are even.

**Wrong guess.** We expected one loop to be nearly twice as busy as the mean. A loop with less to do wakes more often for smaller batches, so CPU time hides most of a difference in work until the
busiest is full.

**Limit.** A node that lies about its load can attract or shed hot ranges. It could already lead any range of which it is a voter.

## In a congested network

On 36 machines with a hot key, the first version served [little more than half](../measurements/past-performance.md#thirty-six-machines) of what 0.2.0 did, with no thread busy. We did not trace that. One suspect is this design:
a handover pauses a range for about five round trips, which there is a large part of a second, and every pipeline waits behind its hottest key. Twelve nodes on one machine, loaded flat out, made 5 to 17 handovers in 13 s. They
served 174,000 to 207,000 a second, against 171,000 to 216,000 with none. A leader now keeps a hot range for at least 250 round trips, so that such pauses take about 2% of the time at most.
On that one machine it then made 7 to 13 and served 185,000 to 212,000, which shows no difference.
