# A refusal that had long ended held the next one's replies

**Found by** the independent test of the router's fixes, by reading.

**How it showed.** Only in a test of one connection. It was refused, lay idle for an hour, and was refused again amid a stream of writes. Its replies then waited until the stream paused.

**Cause.** [Refusals wait](busy-connection-refused-for-good.md) for as long as the refusing has lasted. Its start was forgotten only at a visit that found nothing refused, and an idle connection has none.

**Fix.** It is also forgotten before input is read.

**Test.** `a_refusal_that_ended_long_ago_does_not_hold_the_next_ones_replies`.

**Cost.** One more check before each read of a connection. That was not measured.

**Left, and [capped later](../../decisions/what-clients-resend.md#counting-the-wait-in-the-socket).** A stream that never pauses gets its refusals ever later, in the end after over 4 s (`known_issue_a_stream_that_never_pauses_gets_its_refusals_ever_later`). A cap would leave a client with a longer queue refused for good.
