# What clients' timers measure, and sharing a router's memory

> **Routers and commands.** A router closes no working client for memory, dates input from when it can have arrived, and ends a pipeline before its client's timer does.

## The problem

[What clients resend](what-clients-resend.md) left two ways to a double write: a client that is closed once a router's buffers pass 512 MiB, and replies that take over 4 s. We had called the first unavoidable, and had listed what each client's *read* timeout measures. Reading the clients again showed three more ways.

| Client, at its defaults | Its timer while it writes | Its timer while it reads | Then |
|---|---|---|---|
| go-redis 9.22 and later | 5 s for the whole pipeline | 5 s for all replies | Resends all |
| Older go-redis. Up to 9.0 it gives no name | 3 s | 3 s | Resends all |
| redis-py 8 | 5 s for each piece. A blocked socket wakes only when a good part of its buffer is free | 5 s of silence | Resends all |
| redis-py 8 with asyncio | **5 s for the whole pipeline** | 5 s for each reply | Resends all |
| redis-rb 5 | | 1 s, by its maintainers' notes. Not run | Resends |
| ioredis, Lettuce, Jedis and the others of that page | None, or it raises | The same | Nothing |

Three new tests run the real redis-py. The last release fails them all:

| Case | The last release | Now |
|---|---|---|
| Twelve pipelines with 160 MB of replies each | Fails | No client is closed, and each counter is raised once |
| 48 MB of `INCR`s that each wait for a read, with asyncio | Times out in its write on every try, each of which has run writes | Is sent once |
| A router is paused for 6 s with one `INCR` in its socket | The counter is 2: both the first try and the resend ran | At most 1 |

## Time

| Option | Verdict |
|---|---|
| Count a pipeline's whole wait, for every client | One rule, but it refuses every bulk load that takes over 3 s, and programs that follow the manual would break. A client with no such timer gains nothing. Not built |
| Count each byte's wait in the router's socket | It refuses slow pipelines too, and still misses the megabytes in the client's own buffer. Not built |
| Recognise a resent pipeline by its hash | It may go to another router, and two equal pipelines may both be meant. Not built |
| **Always count the wait for the router. Count the wait behind one's own requests if the client times it** | Chosen |

**The wait for the router** now has one clock for each connection, and not one for each queue. It starts when the poll before the one that announced the input began, so it covers a long turn, a pause, and the queues for accepting, logging in, visiting and admission. Before, admission forgave all but a second, and the others counted nothing. Input that has waited 3.25 s is refused, to the last byte that had arrived. So no write starts after its client may have given up. The price is that a router which wakes from a long pause also refuses what came in its last moments.

**The client's timer** is one time in the session. When it is about to run out, all of the pipeline that is still open runs out of time together, and the rest is read and refused ahead of every queue. No new input is admitted until that is done. A router whose ticks come late ends requests earlier by as much.

- go-redis's timer runs from the start of its backlog. It is now also known by its login in small letters, which covers version 8. A client that is mistaken for it gets errors sooner, which is the safe side.
- redis-py's runs only while the router keeps it from writing. So the router takes its input off the socket, about 150 MiB if memory allows, and the pipeline is then slowed as before. Only a longer one is cut short. That also hits the synchronous client, which gives the same name.
- A late read could wait for as long as large replies kept coming from the nodes, even if the client heard nothing. That excuse now ends with the client's 4 s of silence.

On one core with three nodes, a debug build was offered 3 million a second on 5,000 connections, which is more than it can even refuse. Pipelines of 5,000 and 50,000 `INCR`s under go-redis's name took up to 4.90 and 4.83 s before, and 3.78 and 4.08 s after, in one run each.

## Memory

| Option | Verdict |
|---|---|
| Close the largest, as before | Its client resends |
| Stop reading everyone at the limit | Clients that write before they read then time out, and half-read requests never finish |
| An equal part for each connection | 8 KiB each with 65,536, though most are idle |
| **Each may hold half of what is still free** | Chosen. Network switches share their buffers so, and the routing already did among nodes |

At its bound a connection is first slowed. Three things cannot wait, and are refused with a true reply: a request that is larger than the room, which the parser skips; a transaction that outgrows it; and a result that turns out too large. Such a read is asked once more, and then gets `TRYAGAINLATER`. Such a write has happened, so it gets `UNKNOWN`. The last 64 MiB are kept for refusals and small commands.

Closing is then needed only so that a hung client does not keep its room for good. While memory is short, one is closed after 10 s in which no byte has moved either way, by when any stock client has timed out. One that has never sent a write is also closed if it stays behind for 10 s, so that a user who may only read cannot hold the memory by trickling.

## What no server can prevent

In each of these a write has run, and the router cannot get a reply to the client in time. Valkey has the same limits. Only `ONCE` helps, and the manual says so in one place.

- The router dies, is paused, or gets too little processor time even to refuse the pipelines that it has begun.
- The network is cut, or is too slow for the pipeline.
- The client hangs for 10 s while memory is short.
- The client's timeout is shorter than the router's 4 s, like redis-rb's, or a user's own setting. A router could answer `UNKNOWN` within a second, but it cannot know the setting, and would then fail requests in every failover.
