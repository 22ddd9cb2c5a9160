# A stop closed connections in the middle of a transaction

**Found by** the independent test of clients, as a lead from reading.

**How it showed.** Only in a test of the connection, which was closed between `MULTI` and `EXEC`. Lettuce reconnects and resends what had no reply, so the rest would run as single commands. Any client that reconnects by itself would lose its watches. Lettuce was not run, since no registry that the tests can reach has it.

**Cause.** A stop read on only for the clients that resend whole pipelines.

**Fix.** For the others it reads up to the request that ends the transaction and its watches, and no further. [It is served meanwhile](stop-refuses-client-with-forgotten-watch.md).

**Test.** `a_stop_closes_no_connection_within_a_transaction`, which failed before the fix.

**Cost.** An idle connection with a forgotten `WATCH` holds up a stop for 10 s.

**Left.** After those 10 s, or on SIGINT, it is closed as before. So is a client that is taken for go-redis, once it pauses.
