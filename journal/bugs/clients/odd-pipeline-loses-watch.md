# Two kinds of pipeline hid a failed `EXEC` from its repeat

**Found by** the independent test of the router's fixes (`odd-pipeline-loses-watch`).

**How it showed.** A repeat ran unguarded if the transaction only read and had a `WATCH` pipelined behind it, or if an `EXEC` without `MULTI` was ahead of it.

**Cause.** Only a failed write raised the bar by which the session tells what was sent before an error left. And the reply to any `EXEC` was taken for that of the watched one.

**Fix.** Every failure of a watched `EXEC` raises a bar of its own, which refuses nothing. Its reply is known by its entry's number. A pipelined `RESET` no longer forgets the failure either.

**Tests.** `a_failed_transaction_that_writes_nothing_aborts_if_it_is_sent_again_without_its_watch` and `a_stray_exec_ahead_of_a_watched_one_does_not_hide_its_failure`. Both failed before the fix.

**Cost.** Transactions on that tag which start between such a failure and its reply's leaving abort, where they ran behind a read or got `DISKFULL` or `TAGFULL`.
