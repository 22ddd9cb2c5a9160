# A write at the end of a deep pipeline made go-redis resend it

**Found by** the independent test of the fixes of late replies (`last-write-makes-go-redis-resend`).

**How it showed.** At 10 Mbit/s, 4 MB of reads stalled for 2.5 s. The debit behind them ran, its reply came too late, and it was made twice.

**Cause.** Reads give way only to a write that has been read.

**Fix.** A connection's first write is refused if the replies ahead of it already need the time that is left.

**Test.** `a_first_write_is_refused_if_its_reply_would_reach_go_redis_late_behind_those_of_reads`, which failed before the fix.

**Cost.** A fast client that has left megabytes unread for a second is refused too.
