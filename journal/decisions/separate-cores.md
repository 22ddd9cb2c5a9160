# Separate cores for busy loops

> **Speed and scale.** A busy loop claims a core.

**Problem.** On six cores the cluster never used more than 4.5, even when it could not keep up. The kernel's own counts showed its threads waiting for a
core for 1.2 s in each second, while 1.5 cores idled.

**How we knew.** We logged each turn over 2.5 ms with its thread's time on a core and in the queue. At 100,000 a second there were 1,311 in 15 s, and half
of their time was in the queue, in slices of 4 and 8 ms. With 16 cores the loops did not wait at all. With each node's loop pinned there were 55.

All runs are of three nodes on six cores, with realistic requests sent one by one, on an otherwise idle machine whose host is shared. Figures are p99 in ms.

| Option, set from outside | 130,000 a second | 180,000 |
|---|---|---|
| None | 22, 11 | 52, 35 |
| The nodes' loops pinned | 18 | |
| The router's three threads too | 11 | 22 |
| Short slices for loops and syncs, and nothing pinned | | 52 |
| All six pinned, with short slices | 9.2, with background work at idle priority | 26 |
| **All six pinned, and each log's thread on its loop's core** | 9.4 | 18 |

Loops that spin for 0.5 ms before they sleep halved p50 at 70,000 a second on another machine. They left the tail as it was and took a core more, so we dropped that.

**Why claims.** A setting for cores would leave the default as it was, and several nodes on one machine must not pick the same core. So a loop pins itself only
when it is busy and has waited, and holds a name in the abstract socket space meanwhile. At 160,000 a second, two rounds gave:

| | p50 | p99 | The median half second's p99 |
|---|---|---|---|
| No claims | 7.9, 8.0 | 34, 29 | 21, 20 |
| **Claims** | 5.9, 4.3 | 58, 13 | 16, 11 |
| Claims, with the log's thread left free | 11.7, 4.7 | 63, 13 | 31, 12 |
| Claims, with a short slice for that thread | 7.9, 5.4 | 118, 19 | 23, 17 |

The host withheld much time in the first round. A short slice also needs a system call that has no safe wrapper, so it is left out.

Sharing a core with the log's thread takes 12% of a saturated loop, so they share only once every core is claimed. At first a router's workers often claimed nothing: we
looked for them by name as the router began, before they had named themselves. We noticed because their time in the queue varied from run to run.

## Two smaller causes

**The gap between a link's writes** followed the round trip, which on one machine is long only because a loop is busy. At 100,000 a second p50 was 6.8 ms with it and
4.0 without, and at 150,000 there was no difference. It is now bounded by the number of links in use. That also lets a router with 450 links wait 32 ms, which took it
from 1.11 packets an operation to 0.71.

**Beginning a segment of the log** renames a file and syncs its folder. That was behind 37% of the time in syncs that took over 2 ms. Naming the next segment early
would make a crash look like damage, so segments grew from 8 to 32 MiB instead.
