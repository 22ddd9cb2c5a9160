# Cells

> **Speed and scale.** A range keeps its copies among about 15 nodes, which the charter lists. Chosen nodes reach more, and we accept that.

**Problem.** At 450 nodes every node shared ranges with 433 others, so a link carried nine messages a second, and each had a packet to itself. A skeleton with the same messages and no logic did as badly.
We had [rejected cells once](fewer-partners.md), for doing nothing at low rates. But a prototype at full size took the peak from 1.6 million operations a second to 3.1, and a lost rack's failed requests from 68,000 to 1,600.

The limit is three partners, the rest of one window. With 14 a link carries about 290 messages a second, and a rack's repair still takes only 1.8 times as long as with no cells. [The manual](../../docs/trust/placement.md#the-price-of-cells) has the table by size.
With sites a lost node's copies stay in its site, where a cell of 15 would have four others, each taking a quarter more. So there the default is 30, which [the model bears out](the-dial.md#the-size-of-cells-with-sites).

Rejected variants of the rules are in [a patch](cells.patch).

## Who deals the cells

| Option | Verdict |
|---|---|
| Derive them from positions in the charter | Each retirement would reshuffle them |
| The tool deals, and operators sign the list in every change | Any two drafts that add a node would conflict, on the weights |
| **The charter lists them, and a change's list follows from its nodes** | Chosen. Changes keep their bytes and stay independent, and a whole charter may list any fit cells |

The price is that the dealer is part of the rules. A test pins the hash of 1,800 random amendments. It runs only after a change's signatures have been checked, since a hostile list could keep it busy for long.

We first meant the rules to demand 12 nodes and six racks. But one node in a new sixth rack would then have made every other cell unfit. So spare racks are demanded only where there are enough for all. The least size is three more than the copies, which also lets the simulator draw cells.

### Which racks meet

The first dealer went round the cells, rack after rack. With 30 racks of 15 nodes, every even rack then met every other even rack in 15 cells, and no odd rack at all. [At full size](../measurements/450-nodes-in-cells.md) only 70 of 145 machines repaired a lost rack.
Now a node joins, among cells of one size, the racks that its own has met least. Each entry is for the worst rack to lose: the racks that share its repair, and the most nodes that do so in one of them.

| Nodes and racks | An even share | Round the cells | **Racks met least** | Then swaps that lower the sum of squares |
|---|---|---|---|---|
| 450 in 30 | 29, 7.2 | 14, 15 | **28, 8** | 29, 9 to 10 |
| 1,000 in 40 | 39, 8.9 | 27, 24 | **38, 12** | 39, 11 to 12 |
| 450 in 45 | 44, 3.2 | 14, 10 | **42, 6** | 42, 6 |
| 450 in 90 | 70, 1 | 14, 5 | **54, 5** | 56, 3 |
| 1,000 in 100 | 99, 1.4 | 26, 10 | **79, 4** | 82 to 84, 4 |

These come from a sketch of the dealer, and a test holds the real one to the first three rows. Swaps gain little, lose on the first row, and would cost every process a search at each amendment.
With three nodes to a machine, 117 to 134 machines of 145 now take part. On 6 to 23 of them all three nodes still do, since the charter does not know machines.

## Counting within a cell

| A cell's ranges are counted | Verdict |
|---|---|
| By its weight | Chance is 1.3% either way at 6,000 ranges, and "full" is 3% |
| By their seeds | Each death could shift seeds, and every process would hash 180,000 ranges against 30 cells again |
| **By the copies planned on its nodes** | Chosen. One counter for each cell, which a new charter recomputes from the nodes' loads |

Two deaths put every survivor over a cap that deaths do not raise, and a cap that all have passed restrains nobody. So in a cell it is at least what makes a node full.

## Deaths

The plan was that each death after the fourth takes that node's share off the weight. By arithmetic, the last four nodes of 15 would then share nine times chance's ranges, and liars keep what they once had.
So the weight falls with the number of live *pairs*, which holds that at the 1.9 times of the fourth death. The fifth death then moves 2.7 nodes' worth of data, where it would have moved 1.4, but to 29 other cells. A first version used the square of the live nodes, and a test showed the last pairs gaining a sixth more.

"Too few racks gives weight zero, unless all cells are so" was a funnel. In a cluster of four racks, a coordinator that declares a lost rack's deaths cell by cell would leave one cell with all the weight. Two racks' loss now never counts against a cell, and no cramped cell is emptied if most are cramped.

## The patient attacker

Nearly all trials had 150 nodes and 30,000 ranges, with lying nodes, for 30 days. Two things were new.

**Liars seized ranges on their way between cells.** With seven liars, in one seed on day 22, where chance gives 238 majorities:

| Rule, each on top of the last | Majorities within a cell | Across cells |
|---|---|---|
| A pair cap of 2 between cells | 313 | 78 |
| The destination must share least with the voters that stay, before the node's cap | 317 | 64 |
| **The voter that shares most with the new window leaves first** | 324, on day 25 | 20, about one for each pair |

We had guessed that the cap leaked because liars shed their lone copies, which puts their fellows at the node's cap and leaves only the liar. That was a small part. Mostly, a liar's own ranges in flight and those that it has stopped make honest destinations look as bad as its accomplice.
The last rule turns that against it.

**A cell's losses ratchet.** When half of a cell died around four liars, they went from 1,100 majorities to 1,600, and kept them. In two such seeds, with 15 liars:

| | Over chance |
|---|---|
| As it is | 2.1 |
| Pair caps, or pair targets, before the node's cap | 2.1 |
| The targets, and only two deaths repaired within the cell | 1.9 |

So it is not the coordinator's choice, and we kept four deaths. Ten cells of which two lose half their nodes in a month are a harsh case: over ten seeds, 7 liars had 1.72 times chance together and 2.07 at worst, and 15 had 1.89 and 2.16. The same 15 without cells, and without such losses, had 1.66 and 1.71 in four seeds.

**A wrong accusation that was the model's.** The honest coordinator was at first reported for leaving nodes full. The model had stopped planning while the ranges that came back to a cell were still resting.

## At full size

[The manual](../../docs/trust/placement.md#the-patient-attacker) has ten seeds of 450 nodes. The aim was to stay within the 1.72 times chance that liars had without cells. With 9 and 22 liars the worst days were 1.38 and 1.47. **It is missed with 45, at 1.78, and with three sites, at 2.07.**

We did not trace the first, but in the smaller trials the worst seeds were those in which the cell that lost half its nodes held several liars. The earlier figure had no such loss.

The second is older than cells. The attacker had never been run with sites. On 210 nodes and 42,000 ranges, ten liars had 2.9 times chance without cells (one seed), and 1.9 to 2.0 with them (three). Their gain grew steadily, and not only on the days of losses.
We infer that the cause is the window: two of its three sites offer one node, so a cap has nothing to choose from. A due move could go on down the ranking when that node is at a pair's cap, as it does after a stall. [That was tried since](the-dial.md#the-patient-attacker-again), beside a better way.

The test for pairing now counts chance by cell. With its three old lines it accused no honest coordinator in 20 months, and reported 29 of 30 attackers with 22 or 45 nodes on the first day. With nine nodes it reported only 2 of 10, probably since few of them share a cell. Among 30,000 ranges it reported only 4 of 20, though all were reported for filling nodes.
