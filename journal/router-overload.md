# When the router refuses work

## The problem

At ten times what the cluster can serve, the router must refuse early and keep its memory level. Yet it must not
refuse a closed-loop client with a deep pipeline, which looks the same at any one instant: `valkey-benchmark`
exits on its first error. What tells the two apart is time. A burst drains, and overload stands.

So each node has a window of 6 MiB and a queue in the router. A request that is still in that queue has never
been sent, which also makes refusing it a truthful `TRYAGAIN`.

## Two ways to shed

- **Patient** (kept): refuse new requests while the head of the queue is over 250 ms old, and drop those that have
  waited 700 ms.
- **Short queue** (commit `28151a1`): once the queue has stood, hold it to a quarter of a window for as
  long as refusals stay frequent.

Three nodes were pinned to one core, and `countersign bench --keys 200000 --rate 1000000 --pipeline 4096
--connections 128 --threads 4 --duration 8s` ran against one router, alternating the builds. The 32-core machine
was very busy (load average 120 to 260), so only the ratios mean much.

| | Served a second | Refused in the run | Median read inside the router | Router's peak memory |
|---|---|---|---|---|
| Patient | 265,000; 200,000 | 0.9 million; 1.2 million | 141 ms; 127 ms | 310 MiB; 280 MiB |
| Short queue | 129,000; 120,000 | 3.7 million; 3.5 million | 16 ms; 17 ms | 275 MiB; 299 MiB |

The guess was that refusals are nearly free, so that a short queue would cut delay at no cost. It halved goodput.
A profile showed why: the router's thread was at 82% and the nodes together at 57% of their core. Parsing a
command and writing its error costs about as much as forwarding it, so each extra refusal displaced real work.

With the patient queue, connections reach their limit of 4,096 unanswered commands, the router stops reading
them, and TCP holds the excess at the clients for free. The price is that under such load part of the excess
waits in the clients instead of being refused, and the 4 s within which a reply is due start only when the
router reads the command.

## Small crowds

The first version shed on age alone, and refused `valkey-benchmark -d 1048576`: fifty clients with 1 MiB values
overfill the window, and their queue stood for over 250 ms. Refusing fifty requests saves nothing, so shedding
now needs more than 256 waiting for the node. Fewer wait until their deadline.
