# redis-rs takes an aborted transaction for done, after a read has failed under `WATCH`

**Found by** the independent test of the router's fixes. Fixed later by [two rules for `WATCH`](../../decisions/one-rule-for-failures.md#two-rules-for-watch).

**How it shows.** A `GET` inside `redis::transaction` gets `TRYAGAIN`, and that helper returns with no `UNWATCH`. Later the connection sends an unrelated atomic pipeline on that tag. It gets nil, which redis-rs returns as `Ok(())`, and the write is not made.

**Cause.** The watch is still on, so nil is the protocol's answer. Valkey would give it too, but only if the key had been written. Here a watch also ends once the range has forgotten so far back, as after 80 MB of other writes.

**Why it is open.** Dropping the watch when a read fails would let a client that repeats just the read commit unguarded. An error in place of nil would hide a real conflict from clients that repeat only on nil. We tried neither.

**Test.** The script of this name, which is expected to fail.
