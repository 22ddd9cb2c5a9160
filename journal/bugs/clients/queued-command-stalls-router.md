# COMMAND in a full transaction stalled a router

**Found by** the independent test of the router's fixes. Earlier releases have it too.

**How it showed.** A read-only user sent `MULTI` and 10,000 times `COMMAND` on each of 200 connections. On a router with one thread, another user's `GET` took 12 to 15 s.

**Cause.** Each request of nine bytes built a reply of hundreds of pieces. The earlier fix stopped reading once replies filled the session, but a full transaction drops them, so it never filled.

**Fix.** The reply, and each of its lines for `COMMAND INFO`, is written out once for the process. The slowest `GET` then took 0.3 to 0.5 s in three runs.

**Test.** `replies_that_a_full_transaction_drops_cost_no_more_than_their_requests`.

**Cost.** None. The reply counts against a connection's bounds as it did.
