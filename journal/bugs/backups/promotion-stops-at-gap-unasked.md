# A promotion gave up all after a gap with only a warning

**Found by** reading the promotion's code.

**How it showed.** `standby promote` exited 0 at a gap, without any later write, though the first cluster still had them. A promotion cannot be undone.

**Cause.** Damage needed operators' word, and a gap did not, since it cannot pass. But operators may have a better way, such as a later backup.

**Fix.** Both now take the same path, and need `--allow loss-after-BEAT`.

**Test.** `writes_from_while_the_feed_was_off_leave_a_gap_at_which_everyone_stops` now requires the refusal, and failed before.

**Cost.** A promotion that meets a gap fails once, and must be run again with `--allow`. A script that promotes unattended stops there.
