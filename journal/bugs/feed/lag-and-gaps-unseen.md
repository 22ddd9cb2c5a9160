# The lag read seconds when it was a minute, and `health` knew of no gap

**Found by** the independent tests of the feed and of the console.

**Cause.** The lag was the time since any beat was archived, however old that beat, and it began anew with each node. Only nodes could raise `feed-gap`.

**Fix.** A node notes when each beat ended, and gives the age of the last archived one. Its checkpoint keeps that date. The first feeder raises `feed-gap` for each gap that it archives.

**Test.** `the_lag_is_the_age_of_the_last_archived_beat_even_after_a_restart` and `writes_from_while_the_feed_was_off_leave_a_gap_at_which_everyone_stops`. The scripts `feed-lag-hides-queued-beats` and `restart-resets-feed-lag`.

**Cost.** A node that has crashed overstates the lag until the next beat is archived. A slow store still queues beats.
