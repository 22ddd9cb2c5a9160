# Both sides of a fork gave one id to different ranges

**Found by** the work on [epochs and range ids](epoch-reuses-range-ids.md). It is open.

**How it shows.** Each branch split another range, and both children got the next id. Both keep their data, but the map lists only the kept branch's. The other range, and its parent, are never repaired.

**What was tried.** The map remembers where a merged range began, so it can give a merged id to a range that begins elsewhere. Once operators `draft merge` the listed range away, the other is adopted:
`a_range_whose_id_the_other_side_of_a_fork_gave_out_is_adopted_once_its_namesake_has_merged_away` shows that in the rules. It was not run on nodes.
Ordering that merge by a rule would not do, since only small ranges merge and both are halves of a full one. Operators must first split off the keys on each side of the boundary.

**What was not built.**

- Ids that cannot collide. Neither branch knows of the other, and ids index a vector, so they cannot be drawn from a large space.
- A new id by a rebuild. That starts from one copy, and is safe only once most voters are retired.
- A new id for a living range. Every note, seal and stored row names the range by its id, so that is a new kind of step for nodes.

**Test.** `known_issue_both_sides_of_a_fork_gave_out_one_id`.
