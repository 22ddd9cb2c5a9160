# A rebuild took a stale survivor, and destroyed the current one

**Found by** the independent tests of operators' tools and of the core, on real processes. 0.3.0 had it too.

**How it showed.** A voter was down for maintenance while a move made a fourth node a voter. The other two were lost. `draft rebuild` named the voter that had
been down, the move's destination dropped its copy, and 50 of 50 acknowledged writes were gone. With five copies it named the survivor with the lowest id, even
one with a new disk (`rebuild-picks-stale-survivor`).

**Cause.** The draft looked only at the map's voters, and asked no node what it held. Every other copy was dropped as soon as the map replaced its range.

**Fix.** It has two halves, since no choice is right if a holder is silent.

- `draft` asks each holder, a move's destination too, for its copies' spans, last positions and wholeness (`decide/rebuild.rs`). It asks by key, because a
  laggard holds the keys under a parent's id. It takes the whole copy with the latest term, and then the longest log. `submit` asks again, and either stops at a
  silent holder or a better copy.
- A node whose copy is not used holds it until the survivor has said what the new range began with (`rebuild/others.rs`). Unless that covers its own log, it copies
  its rows into what it keeps for good, and reports `writes-dropped`.

The child of a split that had no receipt was never dropped from such a node, where it owned keys that the new range's image needed. It now goes the same way.

**Tests.** The unit tests of `decide/rebuild.rs`, and the scenarios `a_copy_that_is_ahead_of_the_survivor_…` and `the_child_of_a_split_without_a_receipt_…`. Both scenarios
failed before. The planted bug is `drop-copy-ahead-of-survivor`.

**Cost.** Four new messages, and one small row on the survivor for each rebuilt range. `draft rebuild` and `submit` must now reach the nodes. Kept rows take as
much space as the copy did. A node that returns after the new range has moved or split cannot learn its origin, so it keeps and reports a copy that may hold nothing new.

**Not chosen.** Putting the survivor's position in the signed decision would let signers see it, but the map forgets a rebuild at the range's first receipt, so late nodes would be no wiser, and it
changes the log's format. Reporting every unused copy would cry wolf at each rebuild of five copies.
