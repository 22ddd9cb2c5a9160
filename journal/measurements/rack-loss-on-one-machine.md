# A rack's loss on one crowded machine fails requests

**Found by** the first independent test of size: with 450 nodes on one machine, a request waited 14 s. Open.

**Method.** `NODES=N RACKS=R scripts/rack-loss DIR` on `f85883da`, with 32 cores, 400 ranges for each node and 20,000 operations a second. One run each, beside two nearly idle clusters. No answer was wrong.

| Nodes | Racks | p99 before, ms | Repairs | Repaired in | Slowest request | Failed requests |
|---|---|---|---|---|---|---|
| 60 | 20 | 9.6 | 3,599 | 5.3 s | 0.55 s | 0 |
| 120 | 30 | 21 | 4,805 | 9.4 s | 0.97 s | 0 |
| 210 | 30 | 81 | 8,393 | Not within the run | 12.5 s | 2,855 |

So the machine carries 120 nodes, and a rack's loss there fails no request and holds none for 2 s. With 210 it is overloaded before the fault, and the repair then all but stops.

**Cause.** Not traced. It looks like [the collapse that 450 nodes had](../decisions/repair-flood.md#approving-quickly-made-it-worse). We tried no fix, and it has no expected failure, since it takes a whole machine.
