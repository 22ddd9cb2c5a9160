# Opening the node's seams

> **The data path.** One gate for serving, one file for what a range hands on, and one stream of changes.

**Problem.** One history, transactions, the change feed and speed work all had to edit the same few functions. `replica/copy.rs` had 997 lines. Five predicates in four files said whether a copy may serve. A split, a merge, a rebuild and an image each handed on state by hand, two of them with `..`, so a new field such as a lock would have been copied or dropped in silence.

**What was done,** with no change of behaviour. The 418 scenarios and liars' tests passed unchanged.

| Seam | Now |
|---|---|
| A copy's inputs | `replica/requests.rs`, `messages.rs`, `replication.rs` and `upkeep.rs`, and then `settle.rs` |
| May it serve? | `State::may_serve` in `range/gate.rs`, for five kinds of service that build on each other |
| What is handed on | `range/inherit.rs` names every field in a pattern or a literal with no `..` |
| Changes to rows | `range/changes.rs`. Writing it showed a second way in, which a feed that tapped only writes would have missed: operators' rulings on disputed rows |

| Option | Why not |
|---|---|
| A trait that each field implements, with `split` and `merge` | Fields depend on each other: a merge's list of snapshots needs both clocks. And a trait does not force a new field to be listed |
| A crate for each job | 137 planted bugs name `data/node`, and files give the same order, which `tests/layers.rs` checks |
| A gate that returns the reason for waiting | Only one caller wants a reason, and it wants to know of a hold even when another reason comes first |
