# A router with more clients than descriptors

> **Routers and commands.** Descriptors that clients cannot take.

## The problem

Version 0.2.0 accepted clients until the system refused. It then had no descriptor to dial a restarted node, so its existing clients
lost writes, and new ones hung in the listen queue. Clients without a login could also hold 512 MiB, and stood in the same admission
queue as users, where their input counted toward refusing users' commands.

## Decisions

**The limit follows the charter and the limit on open files,** and is worked out again every 100 ms. A limit fixed at start would be
wrong once the cluster grew.

**A newcomer displaces the oldest connection without a login.** A plain limit protects the router's links, but lets anyone keep all
users out with idle connections, renewed once a minute. A separate, smaller limit for them fails the other way, when every pool
reconnects at once. We also considered a grace time before a connection can be displaced. With `K` free places, a flood of `K / grace`
connections a second keeps them all young and users out; with no grace it takes `K` for each round trip of a login.

**They get time, not bytes.** One read may be a few bytes of `PING` or a TLS handshake, so they share 1 ms of each turn by the clock.
An idle thread turns again at once, so a reconnecting pool still gets all of it.

**Their memory is bounded by their traffic.** rustls does not say what it buffers, but cannot hold much more than it was sent.

**Writes are logged before they are sent.** Logging the outcome would be more exact. But a client could then keep a delete out of the
log by closing its socket, and a router's crash would lose the lines for whatever was in flight.
