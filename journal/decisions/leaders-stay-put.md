# Leaders that stay put

> **The data path.** A node that is likely to go on probation again is given no ranges just to even out the load.

**Problem.** With no fault, 450 busy nodes had 3,700 to 9,300 elections in each 20 s. That is ten to twenty times a node's 400 ranges. We infer that slow nodes went on and off [probation](one-cost.md), since some hosts took half of their machines' time. A small cluster showed the same: a path that failed once a minute moved its leaders for ever.

| Option | Verdict |
|---|---|
| Compare a node with the slowest tenth of its peers, and not the median | A slow rack of three would never be relieved. Not built |
| Lengthen a repeated probation | `health` would call a sound node slow for minutes, and routers would avoid asking it for opinions. Not built |
| Each peer counts a node's probations | At 450 nodes a pair shares a range or two, so each would have to learn for itself. Not built |
| **The node says that it is unsettled, and only balancing heeds that** | Chosen. It still takes over from a leader that fails or is worse off |

A node is unsettled for ten minutes after a second probation, and twice as long after each further one, up to two hours. With 128 partners or more, the first probation counts as a second: one node's leadership is then under 1% of all.

We first began at two minutes. In the scenario of the failing path, leaders then still moved in six of ten minutes. A node that leads nothing gives routers no cause to complain, so it finds out that it is still unwell only by leading again. The wait therefore has to start long.

**Not shown.** One machine has no slow hosts: 210 nodes there had no election in the 19 s after a repair, without this change. So only separate machines can confirm the cause. Each node that goes on probation for the first time still costs its 400 elections.
