# A transaction with no `WATCH` got nil, which redis-rs took for success

**Found by** the independent test of the router's fixes (`nil-drops-innocent-transaction`).

**How it showed.** After a `redis::transaction` had failed in an outage, the connection's next atomic pipeline on that tag returned `Ok(())` and wrote nothing. So it did after a failed `WATCH`.

**Cause.** The router aborts what may depend on [a lost watch](changed-exec-loses-watch.md), and did so with nil. Valkey never answers nil to a client that watches nothing, so clients do not look for it.

**Fix.** Such an abort is nil only if the transaction has watches, and otherwise `EXECABORT`.

**Tests.** The session tests of failed watches now [ask for the error](../../measurements/changed-tests.md), and failed before the fix.

**Rejected.** An error even while watching. Stock clients repeat by themselves on nil, so that would turn a harmless retry into a failure.

**Cost.** The innocent transaction still fails once, but its client is told.
