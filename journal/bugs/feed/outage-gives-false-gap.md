# An outage gave a gap for records that every node had

**Found by** the independent test of the feed. The test of other systems' reports found the second case.

**How it showed.** All nodes crashed, and came back whole 12 s later. The feed gave up 111 of 256 writes at once. And with `--keep 5s`, a write that was made after the feeder's return never reached the feed.

**Cause.** A timer stood in for knowing whether records could still come. It ran while nodes were silent, and once it had run out it stayed so for the whole beat. Meanwhile nodes counted that wait against `keep_feed`, and dropped the next records.

**Fix.** A node marks the stretches that may still grow. The feeder waits for those with no limit, as long as they could make a majority. Its timer begins only after the last such hope, and anew for each trouble. A node drops nothing for age while a feeder is asking and getting further.

**Test.** `copies_that_are_catching_up_are_awaited_however_long_the_outage_was` and `the_wait_for_one_gap_does_not_make_the_next`. The script `outage-gives-feed-false-gap`.

**Cost.** A copy that is stuck, beside one that lacks the records, now holds the feed up where it once made a gap.
