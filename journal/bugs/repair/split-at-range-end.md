# Reverse listings kept a range from splitting

**Found by** the independent test of storage (`split-at-range-end`).

**How it showed.** After a busy spell with `RANGE ... REV`, a range grew to five times `range_bytes` and never split.

**Cause.** A reverse listing is routed by its upper bound, which can be the range's own end. That bound was sampled and chosen as the key that halves the load. No split can fall there, but a key was now set, so surveys set no other.

**Fix.** A sample is chosen only if the rules would take it as a boundary inside the range, which also leaves out a bound that is longer than any key. A survey replaces any key that is not one. A wish by load no longer inherits the claim, from an earlier wish, that much data lies below it.

**Test.** `listings_that_start_at_a_ranges_end_do_not_keep_it_from_splitting_by_size`. The script shows the bug in only about half of its runs, since the sample decides; the test always did.

**Cost.** None.
