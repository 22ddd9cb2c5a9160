# Consumers skipped records unawares, in three ways

**Found by** the independent tests of the feed, of outside tools, and of other systems' reports.

| How it showed | Cause | Fix |
|---|---|---|
| `XRANGE` from a bare beat passed a gap | That start became `BEAT-0`, by which a consumer accepts the gap | Only that id, written out and exclusive, passes. `XREAD` had the same fault |
| `FEEDGONE` for one stream made the others skip sound records | It replaced their entries, and named no stream | Every stream first gets what it has before the gap, and the error names its stream |
| After a promotion, a saved id skipped the new cluster's writes | Every cluster counted beats from 1 | Each counts from a number below 2^41 that its id gives. Another's id lies beyond the end, or gets `FEEDGONE` with the beginning |

A tag in each id's second half would have changed the ids in existing archives. Those skip to the cluster's number once instead, as they could already skip after a restart.

**Test.** `a_consumer_is_stopped_at_a_gap_at_damage_and_at_what_was_pruned` and `two_clusters_count_their_beats_years_apart`. The scripts `xrange-passes-gap-in-silence`, `feedgone-skips-other-stream` and `old-feed-id-skips-standbys-writes`.

**Cost.** With the feed on, a stamp takes up to five bytes more. Two clusters that each keep a year of beats share some numbers in one case of 35,000.
