# Repair on a loop that is nearly full

> **Speed and scale.** A node that had a little time to spare fell seconds behind while its cell was repaired. On 450 nodes 146 requests now fail in the repair, where 5,990 and 13,829 did. **Not met:** none, and 21 s.

## The problem

[On 450 nodes](../measurements/450-nodes-forwarded.md), 13,829 requests failed in seconds 14 to 30 after a rack's loss. We had blamed the two machines that the host starved. The records of that run show more.

| | The nine cells that ended by 19.4 s | The cell that ended at 36.6 s |
|---|---|---|
| Its machines | Ordinary | Ordinary: the host took 8% and 10% of its two slowest |
| A loop's share of a core, before and in the repair | On one machine 0.24, and about 0.4 for 5 s | 0.27 to 0.29, and 0.35 to 0.49 for 18 s |
| With its wait for a core | About 0.9 | Up to 1.0 |
| Turns of over 50 ms | Hardly any | Four to six a second on two nodes, which their peers then left out |

Four more cells each had a node of a starved machine, and ended at 23 to 28 s. So any loop that was nearly full gave way, for whatever reason. A node is half of the only majority of 170 ranges, and those have 1,400 requests a second. About 1,000 a second failed.

`scripts/rack_repair.py --starved 2` shows the same on one cell: no failure until the orders come, thousands from second 14 on, and about 100 repairs that stall and are ordered again.

## Causes

A move took 10 ms of CPU there: 6 on the loops, 1.4 in checkpoints and merges, 0.8 in reads and 0.4 for log lines. Signatures were 1.4 of the 6, and ticks that found nothing to do about 2.5.

| Cause | Change |
|---|---|
| Leaders set the pace, by their own lateness. A late node leads nothing, so all its 260 moves were under way at once | No step is taken without consents. So a node gives only so many in a tick: 32 when it is prompt, and fewer as it gets later. In the runs below that was 4 from 13 ms on, and never under 50 a second. Later steps go first. This replaces the random start within 4 s beside a voter that sits out |
| A request for a consent that came too early was dropped, and repeated 100 to 450 ms later | The copy keeps it. Repeats back off, and a follower that has one does not ask whether its leader still leads. Small repairs take 15 round trips, not 18 |
| **The loop waited for the log's thread at each line,** 830 times on each node. Where cores are short, each wait gives the core away | It hands a turn's lines over together. Warnings are still waited for |
| Each open move was ticked 50 times a second at its leader and its learner, so one that waited cost more the longer it did | They take turns, 12 to 32 in a tick |
| New copies called for a checkpoint every 100 ms, unless an image was under way | They gather for up to 750 ms more, by the loop's lateness |
| A late node went on taking four images at once | One, while it has no steps to spare. This came after the runs below |
| The receipt of a stalled repair waited 4 to 8 s for the node's other receipts | It leaves with the next batch |

## What they gained

One cell of 15 nodes has 1,200 copies on each, and 40,000 operations a second. Two nodes get a part of a core, for all their threads. They act as in a cluster of 450, by [this patch](repair-on-a-full-loop.patch), which also has the switches.
Three such cells shared a quiet machine, with their data in memory, and the builds alternated. A probe sent 500 single requests a second. Runs ended about 30 s after the loss.

| Part of a core | Build | The load's failures in the repair | The probe's | Its write p99, s | The last repair, s |
|---|---|---|---|---|---|
| All | Before; **now** | 0; 0 | 0; 0 | 0.30; **0.24** | 12.5; **11.9** |
| 0.14 | Before | 5,255; 3,249 | 110; 54 | 1.8; 1.5 | 29.3; 27.3 |
| | **Now** | **0** | **0** | **0.8** | **22.3** |
| | No limit on steps | 0 | 0 | 0.9 | 16.8 |
| | Half the steps, with no floor in time | 6 | 0 | 0.5 | 27.5 |
| 0.1 | Before | Over 6,700; 7,300; 10,100 | 103; 114; 238 | 1.9; 1.8; 1.9 | None ended |
| | **Now** | 2,160; over 2,200; over 3,400 | **39; 36; 47** | **1.1; 1.2; 1.4** | 28.0, and two did not end |
| | No limit on steps | 2,612 | 49 | 1.5 | 25.6 |
| | Waiting for each line | Over 3,800 | 62 | 1.3 | 29.1 |
| | Ticking every move | Over 2,000 | 29 | 1.2 | 30.3 |
| | No gathering for checkpoints | Over 4,900 | 74 | 1.6 | It did not end |
| | Half the steps | 2,552 | 29 | 1.0 | It did not end |

Each row that takes a change out is one run, so only the checkpoints and the lines stand out from the noise. The log's thread takes 0.1 ms for a move, where it took 0.35.

**The limit on steps trades time for latency, and these runs do not show that it saves failures.** Without it a starved node sat out sooner, so 100 repairs were sent to other destinations, and all ended 5 s earlier. We kept it since nothing else bounds what moves add to a turn, and a stricter one then did save failures on 450 nodes.
A quota also stops the loop while the node's other threads spend it, which a crowded machine does not. So this test makes checkpoints look worse than they are there.

## On 450 nodes

One run each, on other machines. Before, 5,990 requests failed in the repair, which ended at 28.3 s. With these changes **3,902 still failed,** in seconds 17 to 24, and it ended at 25.2 s. No repair stalled.

The failures now begin when the receipts reach the log. A node that repairs nothing goes from 0.235 to 0.32 of a core in seconds 17 and 18, and spends 0.2 s in all on replaying them. In those seconds the turns of over 50 ms rise from 5 to 37 a second, all on nodes that also repair, and 4,000 ranges change their leaders.

Four steps a tick also took just the 0.13 of a core that those nodes did not have. **So the steps now fall with the square of the lateness,** to one a tick from 9 ms on, and about 25 a second at least. A node that stays so late needs half a minute for its 700 steps, which misses the 21 s on purpose.
In a third run **146 requests failed in the repair, and it ended at 25.8 s,** beside two machines of which the host took 57%. That build had the square, but another floor in time. The table above was not run again.

## What stands in the way

- **Every node replays every order and receipt at once,** however late it is. A late node could put that off, if its freshness and its peers' notes did not rest on its height. That was not built.
- **A node with a tenth of a core has nothing to spare.** Its write p99 is 0.1 to 0.5 s before the repair. It is still ordered 86 new copies, since the rules know nothing of load, and it gives them up only after it has sat out for 6 s.
- **A move's CPU is hardly cut** where cores are free: about 8 ms, as before. It still has three steps, and some 15 signatures to verify. Fewer would need consents that cover many ranges, which is a new kind of entry.
- **A read that waits too long goes through the log,** and so costs the late node as much as a write.
- The simulator charges a starved node for messages, and not for what is in them, so its mode `slow` does not show this fault. The scenario `a_starved_voter_takes_a_few_steps` counts the steps.

**Wrong guesses.** We suspected the 32 small images at once. A late node already took only four. And our first runs timed pipelined requests, whose waits for each other hid every difference.
