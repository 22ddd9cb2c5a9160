# A failed WATCH was forgotten, or never let go

**Found by** three independent tests: of clients, of the record of requests, and of the reports. 0.3.0 has it too.

**How it showed.** `WATCH a` got `TRYAGAIN`, another client wrote `a`, `WATCH b` succeeded, and `EXEC` overwrote that write. And after one failed `WATCH`, redis-py's pooled connection got `CROSSSLOT` for every later transaction.

**Cause.** The key was noted before its mark was fetched, and a failure left it there without one. The next `WATCH` on that tag gave its own mark to every such key. One on another tag was refused, and redis-py sends
`UNWATCH` only after a `WATCH` that succeeded.

**Fix.** A `WATCH` runs alone, so keys that have no mark at the next `WATCH` or `MULTI` have failed, by whatever path. They are dropped, and only their tag is remembered. The next `EXEC` aborts if it is on that tag.
One on another tag could never have belonged to that `WATCH`, so it runs, unless it was sent before the failure's reply had left. The embedded client keeps no watches for a connection.

**Tests.** The last three in `data/resp/tests/session/failures.rs`. The planted bug is `forget-failed-watch`.

**Cost.** A client that repeats the failed `WATCH` gets one needless nil, since it may have read the key in between.

**Not chosen.** Aborting the next `EXEC` whatever its tag. A pool's next borrower may run a transaction with no `WATCH`, and does not expect a nil.
