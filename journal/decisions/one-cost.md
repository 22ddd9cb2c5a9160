# One cost decides who leads

> **The data path.** A mean wait that fades, in place of three measures and handover for load. Giving way by lateness is not measured.

**Problem.** About eighteen mechanisms had a say in who leads. Three of them measured how long a request waits (`Lag`, `Slowness` and `Load`), each with its own window. Timeouts stretched by three rules.
[Handing over for load](following-the-load.md) had shown no gain. A node that [stuttered](slow-nodes.md) while it led 5,000 ranges hurt clients for 15 s. And in 3 simulator seeds of 53,800, a leader changed when all should have been still.

## What replaced what

`67f0d1c` took 584 lines and 17 constants out of the node's source. Nothing is counted for a request any more, except the range's load for splits.

| Before | Now |
|---|---|
| Handover for load, each range's heat, and early splits | Deleted. A hot range splits after five seconds, and the order of succession spreads the pieces |
| `Lag`, `Slowness`, a timer before probation, and a count of relapses | `Cost`: a request's mean wait, which fades over 10 s. Probation begins at a limit and ends at half of it. Worse or repeated trouble leaves more to fade, which is the back-off |
| `Load`: the requests that gather for a turn | How late the last eight ticks were, from the same samples |
| `patience`, `retry_delay` and an allowance for a common lag | `patience` |

A stall counts up to 400 ms, after which peers take the ranges anyway. So one pause leaves an idle node under the limit. With a sync in flight it counts twice, and may not.

| In simulated time | Probation begins | It ends, after a minute of that |
|---|---|---|
| Runs 20 ms in 220 | After 1 s | 30 s later |
| Paused 1 s in 3 | At the second pause | 18 s later |
| Held up 100 ms in 2 s, or once for 5 s | Never | |

**The price.** Mild trouble is found later: by arithmetic, back-to-back syncs of 50 ms take 5 s, where they took under 3. The longest probation is shorter, so a path that fails about once a minute moves leaders each time.

## Options that we did not build

| Option | Why not |
|---|---|
| Fold cuts between nodes into the node's cost | One isolated node would raise the cost of all 449 others, each when its routine ping came up. Every range would move. Cuts still count for each range, among its own voters |
| Tell the cost itself, and compare with a margin at each leader | Every pong would change the ranking and wake the ranges, and two leaders could disagree. The node applies the margin and tells one bit |
| A slow node says that it is unhealthy, so that the others elect | It would stop counting toward majorities, and be declared dead |

## The stuttering node

The scenario `slow_nodes` has three nodes and 15,000 ranges. One node gets one tick in eleven.

| Build | It leads nothing after |
|---|---|
| Before: 32 handovers a tick | 37.2 s |
| Handovers are paced only when they are for balance | 1.54 s, all of it spent in finding that the node is slow |

The scenario charges nothing for the processor, so real processes will take longer. They were not timed.

Lifting the pace had been tried on real processes, and had not moved p99. We now think that the router was the other half. It learnt each range's new leader by asking the old one, which took up to 200 ms to say. At 20,000 requests a second over 30,000 ranges,
more than 1% of requests meet such a stale guess for about 4 s for each table of guesses. That is arithmetic, not a trace. A router now asks the successor first while its guess is on probation. If the node does still lead, each request pays one more hop.

## What went wrong

- **352 ranges went straight back.** A handover for balance needs a pong from after the election, and took one from the same millisecond. The half second for which a new leader used to weigh its load had hidden that.
- **A node without partners stayed on probation** (1 seed in 150). It gets no pongs, so its last round trip counted for ever. That figure now halves at each heartbeat.
- **We took all three restless seeds for handovers for load.** One was. In the other two, a range went once to its rightful leader, whose copy had caught up later than the check allows for. That can still happen.

## Not measured

- **Giving way by lateness.** [The length of the queue](yielding-to-clients.md) was chosen by measurement, and this was not. We changed it because 24 requests in a turn is no sign of strain once routers send batches. Lateness is coarser, since the clock counts milliseconds, and it also slows an idle node that is short of a core.
  Repeat the loss of a rack at 70% of peak, and tune `PROMPT_MS` by it.
- **Timeouts at 450 nodes.** A common lag of 60 ms now adds 720 ms and twelve more round trips, where it added 1,200 ms. More than 32 silent peers now stretch every timeout, and not only repeats. [The flood](repair-flood.md) has not been run again.
