# A stop refused a client with a forgotten `WATCH` for 9 s

**Found by** the independent test of the fixes of stops (`stop-refuses-client-with-forgotten-watch`). [That fix](stop-closes-within-transaction.md) caused it.

**How it showed.** A shared connection had sent `WATCH` and no `UNWATCH`. From 1 to 10 s after SIGTERM all its commands got `TRYAGAINLATER`, and it was not closed.

**Cause.** A stop refuses input after a second, so that a pipeline ends. That also met connections that were kept open for a transaction.

**Fix.** Those are served until they close.

**Test.** `a_connection_that_a_stop_keeps_open_for_its_watch_is_served_meanwhile`, which failed before the fix.

**Cost.** Such a stop can take 10 s and the time of one more command.
