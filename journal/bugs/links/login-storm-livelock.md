# A burst of TLS clients let almost none log in

**Found by** the independent test of links and logins.

**How it showed.** 3,000 clients with the right password connected to a router with one thread and an RSA key. Each gave up after 5 s and came again. Seven got in within 90 s.

**Cause.** All connections without a login shared one queue. A client's second message waited behind every other client's first, each of which costs a signature. The router also signed for clients that had hung up.

**Fix.** Connections whose handshake has begun have a queue and a share of each turn of their own. One that hangs up before the router's first word is closed unread.
While the oldest hello has waited over 100 ms, the newest is served first. In a full router a silent crowd now displaces its own, and not a client that is logging in.

**Why the first two are not enough.** Served in order, the client at the front is always the one that is about to give up, so it still does so in mid-handshake.

**Tests.** `a_burst_of_impatient_clients_gets_in_as_fast_as_the_router_can_sign` and `a_silent_crowd_does_not_push_out_a_client_that_is_logging_in`. In the script all 3,000 now get in within 30 s.

**Cost.** In a backlog, the first to come may be the last to get in. Connections without a login can take 2 ms of a turn and not 1.
