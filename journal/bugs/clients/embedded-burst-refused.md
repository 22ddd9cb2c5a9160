# The embedded client refused a burst after a second

**Found by** two independent tests of the clients.

**How it showed.** Of 30,000 `set`s that were started together in an idle cluster, two thirds failed with `Overloaded` within 1.6 s. The manual promises retries for 10 s.

**Cause.** The routing refuses what a crowded node cannot take within 700 ms, and counts on its caller to slow down. A router leaves input in its sockets. The embedded client passed the refusal on.

**Fix.** It keeps each call until its result. One that failed early and certainly had no effect rests, and is tried again with the patience that it has left.
Holding calls back while the routing is saturated would not do alone: large values meet another bound, and one stuck node could hold up calls for the others.

**Tests.** `a_burst_is_slowed_and_not_refused_and_each_call_applies_once`, and the test in `apps/client/src/calls.rs`.

**Cost.** Waiting calls may hold up to 1 GiB, beside the routing's 256 MiB.
