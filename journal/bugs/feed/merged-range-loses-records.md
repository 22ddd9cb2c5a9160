# A range that had absorbed hundreds lost records in every beat

**Found by** the independent test of the feed. A soak test with rolling purges met it after ten minutes.

**How it showed.** After 300 ranges had merged into one, each beat stalled for 10 s, had a gap, and lacked every write beyond the 256th old boundary. It never ended.

**Cause.** A node vouches for its records by stretches of keys. Three things met:

- A feeder read only 256 of a node's stretches for one range, and took the rest for missing. The bound was meant for liars, but an honest list has no such bound.
- A node never forgot the stamp from which it had each old range's records, so its stretches never joined.
- Each merge also noted the absorbed copy's stretches as ended: 1,595 items for 300 ranges. Beyond 8,192 the oldest were forgotten, also those of copies that had really left.

**Fix.** The bound now limits only how much is weighed at once, and a range with more is taken in parts. Closing a beat had the same bound, and does the same. A node forgets a first stamp once the archive has passed it, and an absorbed copy ends nothing. The list of ended stretches has room for more copies than a node holds.

Joining stretches on the nodes would not have been enough, since ranges also split, move and merge while no feeder runs.

**Test.** `a_range_that_has_absorbed_hundreds_loses_no_record_while_the_feeder_is_away_or_later`, `nodes_may_vouch_for_one_range_in_any_number_of_stretches`, and the script `merged-range-loses-feed-records-for-good`. I expected the beat of the merges to lose records too. It does not, since the cut before still divides the range.

**Cost.** None measured.
