# Large requests beside small ones

> **Routers and commands.** Two large values in flight, and rests between slow writes.

**Problem.** [Windows](room-for-replies.md) kept one client's large values from failing everyone else, but not from delaying them. A bystander's p99 was to stay within 20 ms.
[`scripts/commands`](../measurements/past-performance.md#every-command) showed three ways past that: pipelines of large reads, pipelines of large writes, and single writes of 7 MiB.

Figures are from 8-vCPU guests on busy hosts, in milliseconds. Each pair is the p99 of the bystander's reads and of its writes.

## Pipelines

A small request waits behind whatever is in flight, at the router, on the link and at the node. The window allowed 6 MiB, and a lane put several reads of one key into a batch
whose reply was 4 MiB. Before any size was known, followers also hashed every reply that the leader was about to refuse for want of room.

`d486e18` keeps two large values in flight for each connection, and for each node while small requests are about. Batches go by the connection's usual reply, and a follower
refuses as its leader does. In one run each, 1,000 reads of 1 MiB went from 49, 68 to 7.6, 10, and took 2.6 s instead of 1.6.

Large writes still held up others' writes, which wait for the same sync. The alternatives are in `e854db4`:

| Beside 64 pipelined `SET`s of 1 MiB | Bystander | The pipeline took |
|---|---|---|
| The narrow windows alone | 12, 37 / 10, 38 / 12, 40 | 489 / 486 / 477 |
| Large batches go in the bulk lane, so that small ones overtake | 14, 35 / 13, 43 / 10, 31 | 403 / 603 / 526 |
| **After a slow write, the next rests for ten times what it took beyond 10 ms** | 8.4, 15 / 8.2, 19 / 7.2, 18 | 1,422 / 2,190 / 2,183 |

The rest was kept, with a cap of 100 ms. It costs the writer three quarters of its speed, but only beside small requests, and nothing on a machine that writes 1 MiB in 10 ms. One value at a
time with a rest in proportion (`b49a07e`) was no better, on a host that was busier still. There the kept design gave 25, 36 / 20, 21 / 18, 21, and half an hour later
the figures that are in the manual.

Rests made a pipeline of large writes to one tag outlast its deadline, on paper: the router read 64 of them ahead, and their time ran. It now stops reading at 4 MiB of unanswered writes.

## One write of 7 MiB

Neither design helped, so this stays missed.

| Beside `MSET`s of seven 1 MiB values, back to back | Bystander |
|---|---|
| As it was | 75, 128 / 55, 110 / 65, 121 |
| The bulk lane | 69, 131 / 55, 130 / 50, 119 |
| Rests of up to a second | 169, 212 / 199, 244 / 50, 107 |

We expected the wait to be on the links, and it is in the nodes' loops. In a profile each loop spent about 65 ms of every write in the kernel, zeroing pages that the guest had never touched, and
25 ms copying. A rest cannot hide that: to leave 99% of the time clear it would have to outlast the client's timeout.
What would work is to send a large entry in pieces ahead of a small one that commits it. That changes the log, the seals and recovery, and was not built.

## The slowest small command

`WATCH` took a round trip for each key, one after another, so 1,000 keys took 141 ms. Watched keys share a range, and a mark is only a place in that range's log. One mark now serves them all, in 3 ms.
