# After a failover, a `Lock` waited behind the reads that waited for it

**Found by** the independent test of transactions.

**How it showed.** An account stayed locked for 2.9 s, and its reads and payments failed.

**Cause.** The router's repeat of a `Lock` that had been granted was queued like a new one, before its first reply was looked up.

**Fix.** A `Lock` whose transaction already holds that tag's locks passes the queue.

**Tests.** `a_repeat_of_a_granted_lock_does_not_wait_behind_the_reads_that_wait_for_it`. The script is `lock-waits-for-its-own-waiters`.

**Cost.** One lookup in memory for each `Lock` that would be queued.
