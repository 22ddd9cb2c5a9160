# A watched `EXEC` that failed for overload swallowed the replies behind it

**Found by** the independent test of clients.

**How it showed.** Commands that were refused in the same turn got no reply, so every later reply came early. Five `SET`s got `OK` and were not stored.

**Cause.** A run of refusals was one frame with a count, and a new refusal was added to whatever such frame came last. That could be the `EXEC`'s own, which was then replaced by one `EXECABORT`.

**Fix.** A frame is always one reply. A run of requests that were refused unread is a state of its own, which no other request's entry can have.

**Tests.** `refusals_behind_a_watched_exec_that_failed_for_overload_keep_their_replies`, which failed without the fix. The script is `overloaded-exec-swallows-replies`.

**Cost.** None that we know of.
