# A watched transaction that only reads runs unguarded at its third repeat

**Found by** the independent test of [the fix for lost watches](empty-exec-loses-watch.md). Gone with the guessing that had it: see [two rules for `WATCH`](../../decisions/one-rule-for-failures.md#two-rules-for-watch).

**How it shows.** The transaction gets `TRYAGAIN`, with a `WATCH` on its tag pipelined behind it. The same commands are then sent with no `WATCH`: they get nil, then `EXECABORT`, and then run.

**Cause.** The pipelined `WATCH` makes the first repeat a watched one. A client that is told nil is taken to begin again, so one more abort is all that the router keeps for it.

**Why it is open.** Aborting for good would stop a client that did begin again and watches another tag. We tried no fix. The client has been told twice to start from `WATCH`.

**Test.** The script of this name, which is expected to fail.
