# A restart just after a vouch hid the loss from the feed

**Found by** a scenario that was written for a known issue: two lost disks, and a move before any feeder runs.

**How it showed.** The known issue itself was gone, since [such a range now needs a vouch](../replication/two-lost-disks-serve-laggard.md), and logs a doubt. But if the vouched copies restarted before the range had a leader, no doubt was ever logged. The feed then had no gap, though three archived writes were lost. `writes-dropped` rests on the same doubt.

**Cause.** The disk recorded that the copy had recovered. That it had done so on operators' word was only in memory.

**Fix.** The doubt is in the write-ahead log before the copy's first vote, and in its checkpoint, until the range has logged it.

**Test.** `so_they_are_if_the_range_moves_off_one_of_them_before_any_feeder_runs`, whose case with a restart failed before.

**Cost.** A new kind of record, and a byte for each saved copy.
