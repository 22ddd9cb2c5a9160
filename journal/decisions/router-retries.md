# How the router retries

> **Routers and commands.** Trouble is learnt once for each node and range.

## The problem

A router sees every failure of the cluster at once, through every request. Three things go wrong with the
plain design, in which each request has a timer and retries by itself:

- **Retry storms.** Six nodes serving 200,000 requests a second lose one. In the half second before its
  ranges have leaders again some 17,000 requests pile up, and at a 20 ms back-off they make 850,000 retries
  a second, aimed at the nodes that are holding the elections. This is arithmetic: the plain design was not
  built.
- **Learning per range.** With a leader cache alone, each of a dead node's ranges costs one timeout.
- **False denials.** A write whose first attempt vanished and whose second was refused looks refused, but
  the first may still apply. Stock clients resend on `TRYAGAIN`, so saying it here debits twice.

## What was chosen

| Problem | Design | Price |
|---|---|---|
| Storms | A range without a known leader parks its requests, and sends one of them each 20 ms tick. The first reply frees the rest | Up to a tick of delay after a leader appears |
| Learning | Liveness is per node: 280 ms of silence while it owes answers, a closed link, or an unhealthy pong | A node that stalls for 280 ms is left until its next pong |
| Denials | Each request lists the nodes that hold an attempt which they did not refuse. While that list is not empty, every failure of a write is `UNKNOWN` | A write handed to a link that never connected is `UNKNOWN`, although it never left |

The first sketch had one *scout* per range, which retried until it succeeded. It fails when the scout itself
is the trouble, as when a node holds it without answering: the whole range then waits for one request's
timeout. Letting the parked requests take turns needs less state and has no such case.

Silence is counted in ticks, not milliseconds. A router that is paused for a second would otherwise wake
to find every node down.

A refusal is taken as proof that one attempt had no effect. That relies on a link never delivering a
message twice, which TLS guarantees.

## No timers for prompt requests

Request numbers are consecutive, so unsettled requests live in a ring indexed by number, and the ring's
start is the floor that nodes need. Only a request that is 400 ms old, or is resting after a refusal, gets a
timer. `cargo bench -p countersign-router` measures the result; the figures are in `docs/use/clients.md`.

## Cost

From taking a command to handing back its result, before the router compared copies' answers (`cargo bench -p countersign-router`, on a
32-core AMD EPYC virtual machine with a load average over 100):

| Ranges | One request a turn | 256 requests a turn |
|---|---|---|
| 64 | 298 ns | 193 ns |
| 180,000 | 495 ns | 383 ns |
