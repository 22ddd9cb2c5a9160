# One scale, and partners that lapse

> **Speed and scale.** A node reads two sizes, its partners and its cluster, in one place. Partners lapse, so that cells do not decay into all-to-all.

**The problem,** from reading the code beside [the run of 450 nodes](../measurements/everyone-talks-to-everyone.md). Cells would have met three traps.

- A partner was never forgotten, and any node that sent a ping became one. All nodes ping each other when the approvers are away for a third of `dead_after`, and all ping a node that approvers miss. After one such event every node had 449 partners for good. The prototype of cells started its approvers late, so we infer that it ran like that.
- One number, `thinning`, stretched ten different timers, and went by partners. Cells would have set all ten back to a small cluster's, though half of them are about the whole cluster.
- A leader started 4 to 12 moves at once. In a cell of 15 each leader has about 86 repairs after a rack's loss, where it had 41. At a second for each move, a busy one needs 21 s.

## Which size each timer follows

| Follows | What | Why |
|---|---|---|
| Partners | Routine pings; pings of a silent partner; repeated questions and consents; the gap between claims; the wait before a peer is shut out; the writes that test an idle disk | Only partners send these, so 14 of them swamp no one |
| The cluster | Pings of a node that is no partner | Every node sends them, since a death needs most nodes' word |
| | Patience for slow round trips; a first probation's sequel | Among 150 machines some are always starved |
| | Notices of commits; the spacing of checkpoints | A node holds as many cold ranges, and takes as many copies, in a cell as without |
| Members | Statements; whether moves are paced | Every process replays them |
| Both | The window of starting moves, up to eight times as large | Moves within a cell share 14 links, and so their packets |

A cluster without cells has as many partners as nodes, so it keeps every timer that it had.

## Partners

A partner is a member of a range that the node holds. Every membership that is not yet committed counts: a reader of the first version found that a copy which took two moves at once would have waited for ever for a dead voter between them. It lapses a minute after the last. A ping no longer makes one: that was there so that two nodes measure each other's round trip, and nodes that share a range both do so anyway.

A node now lists and claims only its partners. Before, all 435 survivors of a rack's loss claimed all 15 lost nodes at the approvers, and named them in every lease. In cells 210 claim one each. Leaving a node in is always safe, and no range waits for one that is no partner.

| Not chosen | Why |
|---|---|
| Take the partners from the charter's cell | A range that moves between cells, and a cluster with few ranges, have other partners |
| Ping back once, in place of making a partner | A starved node that approvers miss would send 449 pings |

**What it gained** was not timed alone. [On 450 nodes](../measurements/450-nodes-in-cells.md), half of the repairs were in the log 4.9 s after half were signed, and all within 6.3 s of the last order. The prototype of cells, with the old window and other machines, took 10 s and 21 s.

## The simulator

A third of its seeds now run as if they were a cell of a cluster of 450, through `Options::least_nodes`.

**We tried an eighth of them as 450 nodes without cells, and took that out.** Four of the first nine tests failed, each at its first such check. In three, `status` had not named a node that was cut off in time, since that takes 8 s there and not 2. In one, a restart beside a failed node took over 2 s. Those are the released timers, which no simulated cluster had been large enough to run. We did not loosen the checks, so **the timers of a large cluster without cells are still untested there, and miss those two bounds.**
