# From three copies to five without needing any site

> **The data path.** The two copies that come or go share one vote until both are there.

**Problem.** A range changes one copy in a step, so it passes through four voters. One of three sites then has two, and the other two are no majority. [A site's loss stopped a third of the ranges](../bugs/repair/site-loss-during-resize-stops-ranges.md).

Call the three a, b and c. The new d stands in a's site, and e in b's. With four voters, {b, c} must be a quorum. With five, {a, d, e} is one. Those two do not meet, so a state must lie between.

| Option | Outcome |
|---|---|
| A slip that asks operators first | Written, and dropped: the ranges still stop |
| Another order of plain steps | There is none. Every way has four equal voters |
| Two learners, promoted in turn | The risk shrinks to a round trip, and stays |
| Two orders, with a weak fourth voter between them | The map would have to know weights, and a repair in that state would need quarter votes |
| One order with weights that only the range knows | Chosen. The map shows three or five, as it hides a joint move |

| Voters | Half votes | Quorum | Which is |
|---|---|---|---|
| a b c | 2 2 2 | 4 | Two of three |
| a b c d | 2 2 2 0 | 4 | The same |
| a b c d e | 2 2 2 1 1 | 5 | Two of the three, and three of the five |
| a b c d e | 2 2 2 2 2 | 6 | Three of five |

Going back takes the same states in reverse. Half a vote for d alone gives the same quorums as none, but a lying leader could then use d's word to satisfy a router.

The coordinator still names one copy, and the rules choose the second. So it gains no choice, and the planner is unchanged. Where four equal voters would stand apart, the two plain moves remain.

The order gives out two copy ids, and ids come from versions. So giving it up takes two steps even if it has not begun.

**Cost.**
- A new kind of order, step and stored shape, under version 6 of the rules.
- If the second new copy stalls, the first is dropped too, and is made again later.
- Growth waits until there is a node for both copies.
- Shrinking needs the consent of all five, since a step does not say which three stay. If one is dead or stalled, the order is given back, and that voter leaves first by a plain move. The range then has four voters for one move, having lost a copy already.

**Checked by** a walk through every state that any steps reach, which finds that no site is needed and that all quorums in use meet. The Raft model checker has not run these steps.
