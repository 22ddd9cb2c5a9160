# The access log said `UNKNOWN` for the writes of a connection that had closed

**Found by** reading, when outcomes were first logged.

**How it showed.** A client whose connection was reset before its replies had all its open writes logged as `UNKNOWN`. Those are the writes that an operator most wants to look up.

**Cause.** Outcomes are taken from replies, and the session that makes those ended with its socket.

**Fix.** A session with open outcomes stays until its last result is back, and sends nothing more. Writes that had not left are logged as `TRYAGAINLATER`.

**Test.** `writes_whose_connection_closes_before_their_replies_still_get_their_outcomes`, which failed before the fix.

**Cost.** Such a session keeps its memory, which still counts, for a few seconds more.

**Left.** A repeat under `ONCE` still looks like a first attempt. A range gives both the same reply, so telling them apart needs a new reply that copies must agree on.
