# Feeders of a large map

> **Speed and scale.** On 450 nodes the feed archived no loaded beat at all: each late answer had the feeder work out its coverage again, which made the other answers later. Its waits now grow with the map, and it reads a page ahead of each node. It then lagged by 30 s.

## The problem

The feed had been sized from a model in which all 450 nodes answer in one turn. In [its first run at that size](../measurements/a-clearing-day.md) the lag grew by a second each second. All six feeders used a whole core, in turns of 270 to 570 ms, and said that nearly every node had not answered.

A turn reads 2 MiB, and a beat's first pages are about 80 MB. After 300 ms the feeder stopped waiting, and went through all 180,000 ranges to see who could speak for each. Then:

1. Each further turn brought some first pages, and so another pass.
2. Most ranges lacked witnesses, so the nodes that had answered were asked to begin again.
3. A node whose answer was still in the queue after 3.5 s counted as lost.

The 300 ms in which the first feeder closes a beat had the same fault. It left most nodes unheard, and a beat does not await their pages at all.

## The change

One time grows with the map: 0.9 s at 180,000 ranges, and nothing below 600.

- A beat waits so long after the last *new* node that it has heard. Each node can extend the wait once.
- The coverage is worked out no more often than that.
- A node's first page no longer voids the coverage. It is still true without that witness, so records go on being decided. No gap is ever declared from such a coverage.

The price is that a silent node, until it is dead or its link is down, makes each beat 0.9 s later.

## Measured

`data/feeder/examples/full_size.rs 400000 6` now brings 2 MiB a turn, and counts the feeder's work on its clock. These are single runs of a debug build on a crowded machine.

| | Beats gathered | First pages for 450 nodes | Nodes unheard | A beat takes |
|---|---|---|---|---|
| Before | None with records, in 60 s | | | |
| A fixed wait of 1.8 s, and the last two changes | All | 450 to 530 | Up to 412 | 3.1 to 5.8 s |
| The wait follows the last new node | All | 450 | 0 | 2.9 to 3.7 s |

The fixed wait ran out while the same thread gathered the beat before. The last row's model also reads each link to its end, as the real loop does, so it is not a clean comparison with the middle one.

## Two more, from the second run

We had taken that for the cure. On 450 nodes again, one loaded beat was archived in two minutes. The model had lacked two things.

- **Pages came one at a time.** A node was asked for more only when it was the one that held the beat up. That is one page a round trip for the whole cluster: the feeders took in about 10 MB a second. Now a node is asked once its page before last is decided, which doubles the memory. With 240 nodes and four pages each, the model's beat took 168 round trips before, and under 20 after.
- **A closing took 5.5 s.** Under load 45,000 ranges were still open after the first answers, and each turn with an answer went through them all. Answers now wait for each other, by the number of open ranges. This was not timed by itself.

A reader also found that the longer waits let a gap be declared before a range's former members were heard. That wait is again fixed, at half the shortest for a gap. No test shows it.

On 300 nodes with 180,000 ranges, four feeders then took about 190,000 plain writes and 20,000 transfers a second. The lag was 29 to 32 s in the last 8 s of 50, which fits eight queued beats of 3.7 s. The first feeder used a whole core, and another 0.4. A longer run was not made, so we do not know that the lag stays there.

## What stands in the way

Every feeder reads every copy's stretch for every beat, whatever its share: 25 MB and one pass. More feeders do not divide that, so beats at this size come less often than each second, and queue eight deep. A liar that changes its stretches in each answer can hold the others to one round of pages for each 0.9 s. Shares by cell would divide it, but archives are laid out by today's shares.
