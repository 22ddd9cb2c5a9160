# Pipelines: one command in flight for each tag, and the rest in a batch

> **Routers and commands.** One command in flight for each tag, and the rest in a batch.

## The problem

Pipelined commands must keep their order per key and per tag. The router retries across elections, so two commands in flight to one
range can arrive in either order: the first is refused by an old leader while the second finds the new one. And one account must
take 20,000 postings a second, when a synced round trip took about a millisecond.

## Options

**Send everything at once, and have the node restore the order.** Not built. Each request would name its predecessor, and the
range would need replicated state for every connection, with rules for a predecessor that never comes.

**One command in flight for each tag.** Order then needs nothing from nodes. Alone, it limits a connection to one posting per round trip.

**The same, and what queued meanwhile leaves as one atomic command.** Chosen. A batch is one log entry, and logs the balance once.

Postings a second to one account, from `cargo bench -p countersign-gateway --bench ledger -- hot` on a busy 32-core machine.
The unbatched column is one run with `MAX_BATCH_COMMANDS` in `data/resp/src/lanes.rs` set to 1, and the other the two runs before it.

| Connections x in flight | Unbatched | Batched |
|---|---|---|
| 1 x 64 | 1,043 | 41,252 and 38,836 |
| 16 x 16 | 18,361 | 103,455 and 99,535 |
| 64 x 1, where nothing can batch | 15,858 | 26,056 and 22,643 |

The last row shows how much of a difference can be the machine's noise.

## What batching broke, and the repairs

- A thousand `GET`s of a 1 MiB value make a reply that no message can carry. Allowing only seven reads to a batch would be safe and
  would slow every small read. So the node refuses a command whose reply is too large, whole and without effect, and the lane halves it.
- A full disk refuses a batch that holds one `SET`, along with the reads and deletes that it should allow. The lane resends them singly.
- At first transactions travelled alone. By the first row above, a few thousand pipelined on one tag would run out of time on a healthy
  cluster. Those without watches now join batches.

## Order after UNKNOWN

A write that was reported as unknown may still be on its way, and must not land after the next one. The session answers the client at
its deadline, but keeps the lane closed until the router gives the write up. Later writes carry the router's floor, and a range that
has logged a floor refuses all numbers below it. Commands that were queued behind the failure get `TRYAGAIN`, unsent.

## The test

A property test sends random requests, completes the commands in flight in random order, and requires the same reply bytes as from a
client that waits for each reply.
