# A client that wrote before it read lost its replies

**Found by** the independent test of links and TLS. 0.3.0 has it too.

**How it showed.** redis-py writes a whole pipeline before it reads. At SIGTERM, 22,068 increments had taken effect and 63 were answered. When its user got a new password, it hung for a minute, with the same result.

**Cause.** The router stopped reading, so the client stayed in its write, and the router in its own. A finishing connection read nothing, and one without a login only while it held under 16 KiB.

**Fix.** A finishing connection reads and drops its input, also after `QUIT` or a protocol error, and lingers for as long as a user goes on writing. A connection whose login has lapsed keeps a user's bound on memory.

**Tests.** `input_is_still_taken_from_the_socket_while_the_last_replies_wait` in `io/gateway/src/connection.rs`, and `a_pipeline_is_read_to_its_end_though_its_login_lapses`.

**Cost.** A removed user's connections may hold 64 MiB each for the minute that is left to them. They are the first to be closed when memory is short. A stop still waits no more than 5 s.
