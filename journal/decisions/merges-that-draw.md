# Merges that draw

> **The rules and the command log.** A merge draws a new window whenever the upper range can pay, so a lying majority cannot gather its neighbours.

**Problem.** After a purge, ranges with a lying majority refused to merge away, and took in their neighbours. That gave nine nodes of 120 [seven times chance's part](merging-ranges.md) of the data that was left.

Figures are from `countersign-model gambits --nodes 120 --ranges 3000`, as multiples of chance, and are means of four seeds. The coordinator is the attacker's throughout.

## A worse attack

We first hoped that cells would close it by themselves. A pair's cap is then mostly its share and little slack, so it binds as soon as the cluster has shrunk by a fifth. The old attack did fall from 7.6 to 2.1.
But that attacker merges at the same pace as everyone else. One that *hurries*, and fills its own ranges before any others merge, is still within every cap when it has finished.

| An heir returns without a draw | Cells | Majorities keep their ranges | They also hurry | Ranges left, of 3,010 |
|---|---|---|---|---|
| Always, as under rules 6 | None | 7.6 | 10.7 | 360 to 460 |
| | 15 | 2.1 | 8.7 | 380 to 460 |
| If the lower's pairs are within 1.25 times chance, with no slack | None | 2.0 | 3.1 | 670 to 980 |
| | 15 | 2.4 | 9.1 | 450 to 580 |
| Never | None | 2.5 | 2.0 | 830 to 1,140 |
| | 15 | 1.9 | 1.8 | 990 to 1,330 |
| **Only if it has no draw left** (chosen) | None | 2.6 | 2.0 | 810 to 1,120 |
| | 15 | 1.9 | 2.2 | 1,050 to 1,400 |

No count of ranges can stop the hurried attacker, so only draws were left. Its best answer to them is to take part in no merge, which gives 2.7 without cells and 2.3 with them.
It keeps what it had, and each draw is one more throw for it. So a cluster that shrank further would give it more.

## Why not every time

Appended ranges are born with their budget spent. If they had to draw, a purge within a week of the writing would free nothing, and then only halve the ranges each week.
The exception looks only at the upper range. An attacker can spend its own range's budget at will, by splitting and merging back, but not its neighbour's.

We did not give merges a budget of their own. Any split can be followed by a merge, so that would double the throws for a chosen key.

Among eight nodes or fewer nothing changes. Two of them already share a ninth of the ranges, and half of a new window is the old one.

## What it costs

Each merge now copies both ranges, and not only the upper. With an honest coordinator, on 24 nodes that append eight ranges a day for 100 days (`countersign-model aging`, one seed):

| Records are kept for | The most ranges: rules 6, rules 7 | Moves: rules 6, rules 7 |
|---|---|---|
| 5 days | 81, 86 | 10,749, 11,874 |
| 10 days | 161, 194 | 10,836, 13,658 |
| 38 days | 608, 609 | 8,742, 11,511 |

The rules 7 runs also have two cells.

**A wrong guess.** We took the many ranges that are left in the first table for spent budgets. Nearly all are held by a cap instead. The hostile coordinator never balances, a range that has drawn may land on nodes over their cap, and its neighbours then wait for it. That also lowers the attacker's figure, since fewer merges are fewer throws. `draft merge` ends such a wait.

## Left open

- Ranges with no draw left can still be gathered. That is appended data that is purged within some weeks, or any data in a cluster of eight nodes. The attacker holds no more data than before the purge.
- A cap on the *keys* that a pair has taken in would need no draws, and by our reckoning would hold it near 2. But each range would need a weight that fades, or the lowest range of a purged log would be over the cap for ever. It was not built.
