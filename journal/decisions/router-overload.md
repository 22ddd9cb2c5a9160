# When the router refuses work

> **Routers and commands.** Input waits in its socket.

## The problem

At ten times what the cluster can serve, the router must refuse early and keep its memory level. Yet it must not
refuse a closed-loop client with a deep pipeline, which looks the same at any one instant: `valkey-benchmark`
exits on its first error. What tells the two apart is time. A burst drains, and overload stands.

## First design: a queue for each node

Each node has a window of 6 MiB and a queue in the router. A request in that queue has never been sent, which makes
refusing it a truthful `TRYAGAIN`. Two ways to shed were built, and run against three nodes on one core:

| | Served a second | Refused in the run | Median read inside the router |
|---|---|---|---|
| Refuse while the queue's head is over 250 ms old, and drop at 700 ms | 265,000; 200,000 | 0.9 million; 1.2 million | 141 ms; 127 ms |
| Once it has stood, hold the queue to a quarter of a window (`28151a1`) | 129,000; 120,000 | 3.7 million; 3.5 million | 16 ms; 17 ms |

The guess was that refusals are nearly free. They cost as much as forwarding, since each command was parsed, copied, given
a lane and routed first. So the patient queue was kept. Shedding also needs more than 256 requests waiting: on age alone it
refused fifty clients with 1 MiB values.

That design still guards against one slow node. Against a flood it failed. With the router on the nodes' core, it took 68%
of it, fell seconds behind its sockets, and timed out 52,000 requests in nine seconds, which it then sent again.

## Second design: leave the input in the socket

Unread input costs nothing, so the router now stops reading while the nodes are full, and connections wait in a line
(`io/gateway/src/line.rs`). To refuse, it finds each command's end and name in place, and counts. Three choices mattered.

**What counts as waiting.** The age of a command would refuse every bulk load, whose socket is always full. So only the wait
for *other* connections counts. The price is that a few connections that flood are slowed and not refused. To the router
they are bulk loads.

**How long.** A fixed limit must be long to spare closed loops, and then every admitted command waits that long. The usual
cure, a short limit once the queue has stood, would go on refusing a closed loop forever after one stall. That is reasoning,
and it was not built. Scaling the limit by the part of the input that is admitted has neither fault. The line settled at 110
to 127 ms at ten times the load.

**When the nodes are full.** The first rule was "most of the busy nodes". The slowest node's queue then grew until a second
filled, and p99 inside the router was 580 ms. "Full nodes give an eighth of the replies" cut that to 330 ms, and still lets
commands pass a stuck node, which gives none.

A wrong guess: refusals first got 1 MiB of input a turn, to protect goodput. The router then could not keep up, and the line
stood at 1.5 s. With 6 MiB it keeps up, and goodput went from 94% of the peak to 84% in those single runs.

## Result

`scripts/overload 8`, three alternating runs on an idle 32-vCPU AMD EPYC guest. The second also has faster nodes.

| | `25dac75` | `92fca88` |
|---|---|---|
| Peak, thousands a second | 135 / 148 / 144 | 181 / 170 / 189 |
| Served at ten times that | 67 / 70 / 62 | 98 / 127 / 135 |
| Offered, but never taken from the clients | About three quarters | 0.01% |
| Read p99 of what was served | 10.7 / 10.6 / 10.9 s | 516 / 373 / 373 ms |
| Router's memory, MiB | 384 / 417 / 399 | 259 / 268 / 273 |

On one shared core, refusing nine commands for each one served takes about a quarter of the core, and most of that is the
kernel's work on the sockets. A four-minute run then showed the router's memory creeping from 330 to 358 MiB: connections kept
the room of their deepest pipeline. They now give it back when idle. [Performance](../measurements/past-performance.md#overload) has today's figures.
