# One damaged file stopped an archive for good

**Found by** the independent test of the feed. An earlier fix only had `feed verify` show it.

**How it showed.** A bit flipped in the newest beat's `order` while the feeder was stopped. No feeder could add to the archive again.

**Cause.** That object was the only record of where the last beat ends in each range.

**Fix.** It is stored twice, and a feeder goes on from either, with no gap. `feed verify` fails if either is damaged.

**Test.** `the_feed_goes_on_with_no_gap_though_the_newest_beats_order_is_damaged`, which failed before.

**Cost.** One more object for each stored beat, which goes with the next. If both are damaged, operators must begin a new archive.
