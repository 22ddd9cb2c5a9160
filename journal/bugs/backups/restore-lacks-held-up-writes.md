# A restore to a time lacked a whole stall of the feed

**Found by** the independent test of backups. [The check of the feed](../../measurements/checking-the-feed.md) had seen restores lack 3.6 and 5.3 s.

**How it showed.** One range had no majority for 25 s. `restore --until` a time at the end of that exited 0 without the other ranges' writes.

**Cause.** The beat that was being closed had no records, and was taken to mean that nothing was written until it was *fixed*. It shows that only for the time at which it was *closed*. Apart from that, a restore could lack 10 s by design.

**Fix.** `Archive::at` goes on through empty beats until one shows that no write from over two seconds before the time is missing, and otherwise refuses. Every restore prints the time before which it has all writes.

**Test.** `a_time_is_refused_while_an_empty_beat_was_held_up_unless_nothing_was_written`, and the script `restore-until-lacks-held-up-writes`. `a_time_stands_for_the_last_beat_before_it_unless_that_lacks_too_much` now draws its line at 2 s.

**Cost.** Times within a stall of 2 to 10 s are now refused, and the refusal names the beats. A bound of one second is out of reach: a beat lasts that long, and is fixed after that.
