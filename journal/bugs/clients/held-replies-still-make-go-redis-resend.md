# Other replies behind a stuck read still made go-redis resend

**Found by** the independent test of [the fix for large reads](held-replies-make-go-redis-resend.md).

**How it showed.** Behind one read of a range that was down lay 20 MiB of replies to writes at 100 Mbit/s, or 4,000 small reads at 10 Mbit/s. A debit in that pipeline was made up to four times.

**Cause.** Only reads of 1 KiB or more gave way.

**Fix.** The stuck command ends as soon as the replies behind it need the rest of its time at 10 Mbit/s, but not before a second.

**Test.** `a_stuck_read_ends_early_if_the_replies_behind_it_need_the_time_to_reach_go_redis`, which failed without the fix. The script has this file's name.

**Cost.** With megabytes behind it, a command of go-redis does not outlast a failover. If it is a write, it ends `UNKNOWN`. No independent test has met this fix.
