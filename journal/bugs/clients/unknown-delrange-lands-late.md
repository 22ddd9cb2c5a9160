# A purge that got UNKNOWN deleted later writes

**Found by** the independent tests of clients and of the record of requests, each by itself. 0.3.0 has it too.

**How it showed.** During an outage of about 5 s, a `DELRANGE` got `UNKNOWN`. The same connection's next `SET`s got `OK`, and some were then deleted. The converse showed too: a `SET`
that got `UNKNOWN` landed after an acknowledged `DELRANGE`.

**Cause.** Two clocks. The session answers 3.75 s after a request arrived. The routing tries a command for 3.5 s after it was submitted, and fences its keys only when it gives up. In between, only the command's
lane holds later writes back, and a purge lay in the lane of its first key alone. It "ran alone" only until it was answered.

**Fix.** `Lanes` lets no write leave while a purge is in flight, and no purge while a write is, answered or not. From the moment that the routing gives up, its fence takes over. Held commands keep their entries,
so they run out of time as usual. The embedded client has one clock, since its result is the routing's own.

**Tests.** `no_write_leaves_while_a_purge_that_was_answered_may_still_run` and its converse, in `data/resp/tests/session/failures.rs`. The planted bug is `write-beside-purge`.

**Cost.** After such an `UNKNOWN`, the connection's writes to any key wait for up to 3.5 s.

**Not chosen.** Holding requests before they start: nothing would time them out. Giving the routing the request's deadline: deadlines would no longer follow numbers, so a fence would hold other clients for seconds.
