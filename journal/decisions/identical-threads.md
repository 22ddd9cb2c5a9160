# A router of identical threads

> **Routers and commands.** No request changes threads, and a lane keeps reads out of its writes.

**Problem.** Every request passed through one thread of its router, which took a fifth of the cluster's CPU time and was the first thing to saturate. Workers
added two hand-offs and two wake-ups. A session took 3,200 instructions for a `GET`, against a budget of 1,200.

We had [tried shards before](router-path.md), seen them win on three nodes, and dropped them for a cost at 450 nodes that we had not measured. That was the
wrong call: it gave up a measured gain for a guess.

Counts below are Valgrind's, for `data/resp/benches/session.rs` at a depth of 64, and include about 90 instructions of the benchmark's own. Times come from
six cores of a 32-vCPU guest whose load average was 35 to 110. They steered us, and are no record.

## Sharing the map

| Option | Verdict |
|---|---|
| Each thread follows the log | It verifies every block once for each thread, and replays while clients wait |
| One map behind a read-write lock | The follower writes at every tick, so one thread that loses its core stalls all |
| The log's client behind a mutex, with a cached map | Least code, but whichever thread gets a block replays it |
| **A follower that serves no client, and mirrors with a shared copy** | Chosen. They trade mail at their ticks |

The others were not built. A copy is made only when a block changes a range, a death or the charter, and the follower also frees it. A mirror lags by up to two ticks, and
by a millisecond more for each thousand ranges. That costs only redirects. The simulator's routers follow the log themselves, so only tests with real processes run the mirror.

Approvers already merged the reports of embedded clients that share a key, so threads report their own trouble and share no state for it.

## What threads cost

Thirty nodes and 1,200 ranges on six cores, which they overloaded, at 30,000 plain requests a second sent one by one. Two runs of 3 s each:

| Threads | Packets to nodes for each request | Router's CPU, µs | Nodes' CPU, µs |
|---|---|---|---|
| 1 | 0.17, 0.13 | 18, 15 | 96, 93 |
| 4 | 0.68, 0.59 | 32, 26 | 114, 96 |

So the old fear was right for a middling cluster whose router one thread could serve: four threads send four times the packets. **We did not run 450 nodes.** By arithmetic the cost
shrinks there, since batches are nearly gone already. At 100,000 requests a second and turns of 1 ms, 180 items fall on 450 links: one thread sends 0.82 packets for
each item, and four send 0.95. The default stays at four threads or fewer.

It is a third of the cores. On six quiet ones, two threads tied with three at peak, and at 200,000 a second writes' p99 was 16, 23 and 20 ms against 24, 49 and 31.

Each thread also has its own window to each node, so four put four times as much in flight under overload. That is not yet divided among them.

A range remembers 256 sessions, and each thread is one. So 64 routers of four threads fill it, where 256 did before. Beyond that, ranges forget live sessions: new writes are
renumbered, and a retry may end as `UNKNOWN`. The bound is part of the replicated state, so raising it needs a new version of the rules.

On a quiet machine, with three nodes on six cores, three runs of 5 s gave these realistic peaks, in thousands a second:

| Build | Peak |
|---|---|
| `b4f6c53`, before | 268, 261, 280 |
| `a2d06c0`, with pinning deleted | 243, 247, 230 |
| `5744c2a`, with identical threads too | 221, 271, 241 |

So the threads alone gained nothing there, while nodes were the limit. And we had guessed wrongly that pinning no longer paid. It came back on a thread of its own, which leaves an
operator's mask alone, and no longer puts a log's thread on its loop's core. That version was not timed when this was written.

## The session

| Change | `GET` | `SET` | A posting on one hot tag |
|---|---|---|---|
| Before | 3,201 | 3,478 | 7,316 |
| Lanes as lists in one slab, and a short way for `GET` and `SET` (`08f5eff`) | 1,966 | 2,181 | 7,181 |
| Reply buffers shared by a thread's connections | 1,973 | 2,183 | 7,215 |

The second change shows no gain in this count, which has one connection. With 2,000, each lost its buffers at every sweep, and allocation as a whole was 4% of the router's samples.

**The budget is missed.** Of a `GET`'s rest, 550 are parsing and starting it, 600 keeping its lane, and 600 taking its reply and writing it out. No line stands out. A `SET` still
allocates once for a value over 46 bytes. That is 30 instructions, and slicing it from a copy of the socket's bytes would copy more and keep more alive.

## Reads beside writes

A lane used to send all that had queued as one logged batch, so one `SET` had every `GET` worked out three times and remembered. Now a batch holds reads or writes. A `GET` after a plain
`SET` of its key is answered from that `SET`, and a replaced `SET` is dropped, so any such pipeline on one key is its first read and its last write.

The price is that reads of other keys divide a tag's writes into runs, and each run waits for its own sync. At peak on the realistic workload, four runs gave 60, 83, 79 and 61 thousand a
second. Letting reads ride behind a write gave 115, 101, 74 and 85, so we expected a loss. But on a quiet machine, three runs of 4 s gave 314, 276 and 278, against 353, 265 and 279
when reads between two writes rode with them (`8be39a0`). Writes' p99 was 33, 37 and 39 ms against 24, 33 and 31. The rates are level, so reads stay out.

**Several commands in flight for one tag** were not built. Two requests may take effect in either order, and a pipeline's order holds for the whole tag. If one client sends `SET x` and `GET y`
and another `SET y` and `GET x`, moving the reads ahead lets both miss the other's write. Even two reads can go back in time, if the first is retried. It needs the node to know which
request comes after which. Comparing values from before and after a write is not enough, since a value can change and change back.

## System calls

With 2,000 connections of one request each, the router makes 1.0 reads and 1.0 writes for a request, as the skeleton does. So only wake-ups and turns can be saved.

We first let the gap between turns grow with the connections that are owed a reply. At 30,000 a second, 11 µs for each took the CPU time of a request from 120 and 125 µs to 84 and 72. But 64 clients that
wait for each reply fell from 39,000 and 49,000 a second to 18,000 and 22,000. What matters is whether waiting delays a client's next request. So a read now counts if its client was owed a
reply or had lain idle for 4 ms, and a closed loop causes no gap.

## The largest commands

A second client sent `PING` to the same thread, so that only the router could hold it up. With nothing else running its worst wait was 7 to 9 ms.

| Command | Worst wait before, ms | After | Change |
|---|---|---|---|
| `MGET`, 5,000 of 1,500 B | 44, 47 | 10 | A large array is encoded as the socket takes it |
| `WATCH`, 1,024 keys of 4 KB | 36 | 18 | A sorted map, in place of comparing each with all |
| `MGET`, `EXISTS`, `DEL` of 200,000 tags | Not measured | 4, 35, 7; then 21, 8, 13 | 1,024 parts exist at a time |
| `MSET`, 5,000 of 1,500 B | 26, 80 | 71 | None. It is still parsed, encoded and sealed in one turn |
| 3,000 pipelined `COMMAND` or `INFO` | 41, 27 | | None. A connection's share of a turn is counted in requests |

`SCAN`'s pattern could cost 128 steps for each byte of a key. It now follows all ways of matching in the bits of one integer.
