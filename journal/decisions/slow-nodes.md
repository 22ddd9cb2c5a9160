# A node that is slow, but not down

> **The data path.** A node compares its own lag with its peers'.

[One cost](one-cost.md) has since replaced this design.

**Problem.** A node that ran for 20 ms in every 220 answered every ping in time, and kept its ranges. With six nodes at 20,000 operations a second,
0.2.0's p99 stayed near 200 ms for as long as that lasted. With two copies in each answer it matters more: the node is also asked for opinions
on ranges that it does not lead.

| Option | Outcome |
|---|---|
| Peers put a node on probation when it flaps between heard and unheard | Tried, and dropped for the last |
| A fixed limit on latency | Not built: on a cluster that is slow all over, every node would hand its ranges to the others |
| **Each node measures its own lag, and compares it with its peers'** | Kept (`f223bf0`). It uses the probation of [unreachable nodes](unreachable-nodes.md), so there is one way to give up leading and one wait before taking it back |

| Fault | 0.2.0's p99 | Now |
|---|---|---|
| Six nodes; one runs 20 ms in 220 | About 200 ms throughout | 2 to 3 ms after 3 to 4 s, with an odd interval of 27 to 39 ms |
| Six nodes; one is paused 1 s in 3 | | 2 to 4 ms in the median interval |
| 36 machines at 300,000 a second; one stutters | 250 to 690 ms throughout | 565 ms in the worst second, and the usual 23 ms after about 6 s |

**Limit.** The measure is the node's own word, so it is no defence against one that lies.

**Thousands of ranges.** With six nodes and 30,000 ranges, p99 stayed over three times normal for 15 s or more in each of three runs. We blamed the pace of handovers, since a node that seldom runs gets few ticks, and
lifted it for a node on probation (`779a12e`). In three more runs that changed nothing, so it was put back. The node must take part in each handover and then follow each new leader, in a tenth of the time. Doing better probably needs one message that gives up
all its ranges.
