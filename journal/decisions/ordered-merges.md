# Ordered merges, and false alarms

> **The rules and the command log.** Operators lift a merge's limits for a week; a return is told from a false death.

## Empty ranges that stayed

**Problem.** Loading a prefix and purging it, again and again, left 1, 32, 63, 94, 125 and 156 empty ranges. A merge that needs a draw waits until both ranges have one to spend, and a bulk load spends them all. Nothing said so, and `draft merge`
answered that such ranges go by themselves. The cap on pairs held up merges in the same silent way, which is why the `forced-merge` drill sometimes timed out.

| Option | Outcome |
|---|---|
| Let empty ranges merge with no draw | Voters cannot promise that a span will stay empty, so an attacker could steer the keys that come later. Not modelled |
| Give the old leave to merge the stronger meaning | Every such decision in an old log could be replayed to that effect |
| A new decision that lifts both limits until a signed time | Chosen. A replay prolongs nothing, and a boundary that operators named long ago does not stay open to steering |

The ranges still do not merge unaided within the week. `status` now says which and why.

## An heir that was none

A range counted as an heir of its lower neighbour's window if its id was younger than that window. A model with lying voters showed the hole: a neighbour pays for a draw and splits, its young child takes in an old range
that has no draw left, and carries those keys into the new window. The rules' test repeats that under version 2.

Storing the span that each window has had would be exact, and costs a key for each range. Remembering the lowest id that a range has taken in costs four bytes, and changes nothing for ranges that were split off in order. A child
also inherited its parent's receipt for a draw, and no longer does.

## Ordinary events that looked like attacks

**The end of a hold.** The guide started the nodes and lifted the hold at once. The nodes had been silent for an hour, so approvers testified before the first heartbeat came. Now a hold that is cut short leaves `dead_after`, and the guide waits first.

**A rack that returns during its repair.** Each copy that was asked to begin a move, and heard the node again, reported a disputed death: up to 800,000 reports, just as under forged deaths. Reporting only while the log still calls the
node dead would have hidden an attacker who revives it at once. The difference is when the copy heard it. A true death has a silence just before its orders, and is undone within moments of the return. So a copy reports only a node that it has heard for 4 s of its supposed death.
It withholds its consent as before.
