# Writes overtook one that had failed

**Found by** three independent tests: of clients, of the record of requests, and of the reports. 0.3.0 has most of it.

**How it showed.** In an outage, a pipeline's early writes got `TRYAGAIN` and later ones for the same tag got `OK`. A client that sent the first again, as the manual says, put an old value over a new one.

**Cause.** A failure from the routing failed what was in its lane, and nothing else did. That missed writes that waited behind a `WATCH` or a listing, those still in the socket, and everything behind a time-out of
the session's own, a refusal for overload, an unfinished `DELRANGE`, or a `DEL` across tags that failed in another tag.

**Fix.** Any write that is told to try again raises a *bar* on its lane (`data/resp/src/bars.rs`), and marks the entries behind it. The bar refuses what starts later. Just before the connection writes
replies, it asks the kernel how many bytes have arrived. The bar ends when those bytes have been read, and their requests started. Asking after the write would be wrong: on loopback the resend may already be there.

- A refused write renews the bar. That is what carries it across a pipeline that is too long for the sockets: eight values of 1 MiB lie partly in the client's own buffer.
- A purge, and a write that is refused for overload with only its name read, bar everything.
- A `DEL` across tags may fail after its part in one lane has succeeded. So later writes to its tags wait for its reply (`deletes.rs`).

**A trap.** With renewal alone, a busy tag on a shared connection is never served again: its next write always comes while the last refusal waits behind other tags' replies. No rule that spares the other tags
can end that. So after a second of renewals everything is refused, the socket is emptied just before the replies leave, and all bars end together.

**Tests.** Seven in `data/resp/tests/session/failures.rs`, which failed before, and `a_tag_is_served_again_though_its_connection_never_pauses` for the trap.
`a_write_that_lay_unread_when_a_failures_reply_left_fails_too` in `io/gateway/src/connection.rs` uses a real socket. The planted bug is `no-bar-after-failure`.
Three tests in `refusing.rs` had expected a write to run behind a refused one. They now expect `TRYAGAIN`, and that the resend runs.

**Cost.** More `TRYAGAIN`s after a failure, at times for other tags. A write behind a `DEL` across tags that names its tag waits a round trip. No format changes.

**What no router can do.** A write that is still in the network when the last refusal leaves cannot be told from a resend.
`known_issue_a_write_that_crosses_the_error_of_an_earlier_one_fails_too` shows it.
