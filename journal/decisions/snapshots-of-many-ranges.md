# Snapshots of very many ranges

> **Speed and scale.** Nodes wait for the driver as long as the cluster's size needs, and the driver's window goes by the cluster's usual delay. No gain in time has been shown.

## The problem

On 450 loaded nodes a snapshot of 180,000 ranges took 17 s, against a limit of 18.5 and a target of 5. While one was dropped, 227 requests failed. The next size is a million ranges.

## Causes

All three were found by reading and by calculation. None was reproduced on one machine.

| Cause | Evidence | Change |
|---|---|---|
| A node forgot a moment after 20 s, and a range ended an unkept snapshot as soon | A range costs the router's thread about 27 µs, so a million take over 20 s. No attempt could succeed | Nodes wait as much longer as the driver may take. From 10 s on their ranges' clocks stand, until the driver is done |
| The window grew only on replies within 150 ms | The median request took 163 ms. The smallest window, 1,800 requests, then gives 11,000 ranges a second, or 16.3 s | A reply is prompt within twice the mean of the first window's, up to 400 ms |
| Each round sorted the whole map in one turn of the router | It adds about 30 ms to the slowest read below. That router's loop was 84% busy, so this may be what failed requests | 16,384 ranges at a time. Only a backup's reply lists the ranges |

Holding the clocks needs no agreement, since a leader may always tick late. Putting the longer life in the opening entry would have changed what the log means.

## Measured

`scripts/snapshot-at-size --nodes 24 --ranges 180000`, on 19 quiet cores, under 5,000 operations a second. Three alternating runs, with all three changes together. No request failed.

| | Before | After |
|---|---|---|
| `SNAPSHOT CREATE`, s | 6.3; 5.6; 5.4 | 6.0; 5.6; 5.7 |
| Slowest read meanwhile, ms | 157; 119; 119 | 107; 154; 121 |
| `SNAPSHOT DROP`, s | 3.4; 3.3; 3.3 | 3.5; 3.6; 3.4 |
| Slowest read meanwhile, ms | 67; 75; 76 | 41; 45; 50 |

Here the router is about 85% busy throughout, so the window is not the limit. The kernel had no `netem` with which to add the delay of separate machines. **So the target of 5 s is missed, the window's gain is unmeasured, and a million ranges have not been run.** Only a unit test covers the longer wait.

## What would reach the target

A range costs the router 27 µs and its nodes 270, with the load's share. No window can beat that: 5 s here, and about 30 s at a million.

The router's work must stop growing with the ranges. It could sign one statement to keep or drop a snapshot, which each node checks once and logs in the ranges that it leads. Each node would then list the ranges in which it has applied that, and the driver would ask only those that two voters have not listed. That is not built.

## Measured again

The 27 µs were a wrong guess: they included the load's share of a loop that is never idle. With no load, 90,000 ranges took the router 5.5 µs each, two fifths of it to find the range, and each copy 57 µs. So on one machine the nodes' cores are the limit, and the statement above would gain little.

[On 450 nodes](../measurements/450-nodes-again.md) a snapshot took 2.6 s with no load. Under full load all three were refused. The first asked only 39,000 ranges in 18 s, so the window now starts at 16 requests for each member, and not 4. An attempt that one range has spoiled now asks no more of them, and a hold does not wait for nodes that are down or on probation.
None of these was timed alone, and together they were not enough.
