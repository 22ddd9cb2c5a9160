# The dial

> **Speed and scale.** Windows follow a change of cells at once, and ranges follow by seed, a step at a time. That paces every such change, and the way back. A move gives liars one more draw.

**Problem.** First cells shift nearly every window, and strays had no budget. On 450 nodes that would order 180,000 moves at once, with 267 GB into each node, and a range with an open move takes no other order. So a running cluster could not be given cells, and a new size or new weights were as abrupt.

## What waits

| Option | Verdict |
|---|---|
| Two layouts, and only seeds below the dial use the new one. Caps are the sum of both | This was the plan. A second change in mid-move needs a third layout, the old one must follow new and retired nodes, and a repair copies to a node that the range soon leaves |
| A mark on each range that must move | Every process would change and hash 180,000 ranges in one block |
| A budget of stray moves for each minute | The coordinator would choose who moves when |
| **One layout. A stray move is neither due nor legal until the dial has passed the range's seed** | Chosen. The map gains five numbers, and remembers nothing of the cells before |

Only the last was built. Whenever a layout has other cells, nodes or weights than the one before, the dial starts again from zero. So one line covers first cells, a new size, a new node, a cell's fifth death and the way back.

A range that has just drawn must not wait, or appended keys would fill three nodes while the dial is held. We first meant to squeeze its seed below the dial. But a dial that is held at zero would then give every child the same seed, so the range carries a mark until it is home.

## A step

The plan was a 64th of the seeds after each rest time, which is 11 hours for any change. But a new node's share of a 64th is all on that one node, and a small cluster has no need to wait. So a step is as many ranges as give no node more than 16 copies, and it lasts `dead_after` times its part of that. A change that moves little passes in seconds.

The next step waits for seven eighths of the last, and for any node that is behind. A lying majority never ends its order, so open orders count only for a time. Moves that are due and not ordered count for good. A coordinator that stalls therefore gathers nothing to choose among, and one that hurries gets the next step no sooner.

Every process works out a step: a scan of the seeds, and at most 8,192 windows. We reckon that at under 10 ms for 180,000 ranges, and did not time it.

## Caps in the middle

They needed no new rule. A node's share already counts the copies on its cell's nodes, wherever those belong. A pair within a cell has its final cap from the start, and between cells a move takes the node that shares least with the voters that stay.

All figures are from `countersign-model funnel`, with lying nodes, as multiples of chance. The dial takes eight steps between one event and the next, so a move meets failures and the attacker's own outages.

| 120 nodes, 16,000 ranges and 12 liars, who begin on the day of the signing | Four seeds together | The worst day |
|---|---|---|
| All at once | 2.06 | 1.90 |
| **By the dial** | 2.11 | 1.94 |
| By the dial, with a pair's target within the cell before every other rule | 2.03 | 1.86 |

The worst day is measured against the mean set where that has more. With 150 nodes, 30,000 ranges and 15 liars, three seeds gave 2.19 and 2.05.
At full size, 22 liars who had attacked for a day before the signing had **2.35 and 2.47** by day 15, in three seeds.
Honest runs, of three seeds on 150 nodes and two on 120 with sites, ended at 1.00 and raised no report.

**The aim of 1.72 is missed, and no order of moves can meet it.** Lying majorities keep the ranges that chance had given them, and the new windows are a second draw. That is 2 before the coordinator has chosen anything, which is about what all three rows show.
We had feared a third lot, seized while ranges have voters in two cells. Under an honest coordinator the same nodes do hold 2.7 times chance at one time or another. Liars that keep their ranges stand out in the counts of pairs, and later moves avoid them.
What remains is that they must refuse an order in the open. `wait` names the commonest voters of orders that stay open, and `draft cells` states the second draw.

## The patient attacker, again

These ran for 30 days on 120 nodes, where a month's failures weigh four times what they do among 450. So compare the rows with each other, and not with 1.72. Each has two seeds, which differ by about 0.05. [The patch](the-dial.patch) has every trial, by its letter.

| Without sites, 12 liars | Together | The worst day |
|---|---|---|
| As it is | 1.83 | 1.82 |
| `a`: deaths do not raise a pair's caps | 1.77 | 1.71 |
| `abc`: and a pair's target comes before a node's cap | 1.75 | 1.70 |
| `abct`: and that target is 100% of chance, not 105 | 1.75 | 1.70 |

`a` would probably bring the 1.78 of 450 nodes to about 1.7. But one dead node then puts most of its cell's pairs over their target, which by our reckoning bars nearly all balancing there until it is retired. It was not taken.
We infer that most of the rest is the attacker's splits: they add a fifth to the count of ranges, and caps count ranges and not keys.

| Three sites, 8 liars | 16,000 ranges | 2,400, in one seed |
|---|---|---|
| As it is | 2.89, 3.01 | 2.74, 2.60 |
| `r`: a move goes down the ranking when its one node is at a pair's cap | The run failed | 2.49, 2.36 |
| `w`: a window has two nodes of each site | **2.01, 1.95** | |

`r` was the last page's idea. It makes the legal destinations depend on other ranges' counts, while blame takes `OutsideWindow` to depend on the layout alone. The run ended with a guilty verdict on a batch whose moves had all passed its dry run. We did not trace that, but an honest batch must never risk one. A copy that may not go home would also show as blocked for good.

**`w` is the one to build.** It brings sites to within a tenth of a cluster without them, and the fullest node from 1.47 times its share to 1.19. The old window is part of the new, so signing it would move nothing. It is not in the rules yet: the model's attacker takes six times as long against it, so it has run neither at full size nor with an honest coordinator, and it gives a coordinator three choices for a range where it has one.

Nothing new was tried for merges.

**An honest coordinator was accused,** in the run with 2,400 ranges. With a share of 59.9 copies a node is full at 61, and the planner relieved it only at 62. It now relieves every full node.

## The size of cells with sites

`countersign-model partners --sites 3`, for 450 nodes at 200 MB/s:

| Nodes in a cell | 15 | **30** | 56 | 90 | No cells |
|---|---|---|---|---|---|
| A node's repair, s | 350 | **166** | 94 | 58 | 19 |
| A rack's | 353 | **170** | 186 | 173 | 178 |
| Partners | 10 | **20** | 38 | 60 | 300 |
| Majorities on nine chosen nodes | 4,103 | **2,738** | 1,663 | 1,154 | 324 |

It stays 30, the least size that repairs a rack as fast as no cells do.
