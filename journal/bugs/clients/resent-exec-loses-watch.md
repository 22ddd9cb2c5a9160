# A transaction that was sent again ran without its `WATCH`

**Found by** the independent test of clients (`resent-exec-loses-watch`).

**How it showed.** A watched `EXEC` got `TRYAGAIN` in an outage, and another client made a deposit. The first sent `MULTI` to `EXEC` again, as the table of errors says, and overwrote the deposit.

**Cause.** `EXEC` drops its watches whatever becomes of it. Redis does so too, but has no error that asks for a repeat.

**Fix.** The connection remembers a hash of its last watched transaction if that got such an error. The same operations abort once if they come with no `WATCH` or `UNWATCH` in between.

**Rejected.** Keeping the watches, or aborting whatever comes next, would spoil the next borrower's transaction on a pooled connection.

**Left.** A client that pipelined the next `WATCH` behind its `EXEC`, or changed its commands, still lost its watch. [That was fixed later](changed-exec-loses-watch.md), partly in the way rejected here.

**Test.** `a_watched_transaction_that_failed_aborts_if_it_is_sent_again_without_its_watch`.

**Cost.** Each watched transaction is hashed once. That was not measured.
