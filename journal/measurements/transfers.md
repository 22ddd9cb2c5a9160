# What a transfer costs

> **Speed and scale.** A transfer across tags is three entries, so it costs about what the outbox did, and not half.

All runs have six nodes and one router on twelve cores of an otherwise idle 32-vCPU guest, 64 ranges and a million customers. A second cluster ran on the other cores. Builds are `--profile counted`, and each trial is 4 s on a fresh cluster. A transfer is `ONCE ... ATOMIC` with two `ADJUST`s and a record of 128 bytes. Every balance was read back, and none was wrong.

*Pipelined* is 32 connections with 128 in flight on each, and *one by one* is 1,024 connections with one. Banks are drawn at Zipf 0.99. Customers are drawn evenly unless a row says *hot*. Then they are at Zipf 0.99 too, so one customer makes 6.5% of its bank's payments, and needs a lock for each.

```sh
scripts/builds BUILD --duration 4s --server-cores 0-11 --client-cores 12-15 --threads 4 \
    --flags="--distribution=uniform --connections=1024 --pipeline=1" --loads one-bank one-bank-one-tag banks banks-outbox
```

## The first run

One trial each, before any tuning. Cells give thousands a second, and the CPU of all processes for one transfer.

| Load | Pipelined | One by one |
|---|---|---|
| One bank, under one tag | 121, 41 µs | 76, 68 µs |
| One bank | 27, 249 µs | 22, 316 µs |
| 32 banks | 30, 276 µs | 25, 351 µs |
| 32 banks, by the outbox | 58, 151 µs | 37, 266 µs |
| Two customers and two banks, with `ADD` | 15, 503 µs | 16, 551 µs |
| The same by the outbox | 39, 227 µs | 26, 388 µs |
| Two hot accounts | 6, 179 µs | 7, 178 µs |
| One bank, hot customers | 2 | 20 |
| 32 banks, hot customers | 5 | 19 |

## The roofline

The target of twice the outbox rested on a wrong guess: that one command must be cheaper than three. A transfer is three entries too (`Lock`, `Decide` and `Finish`), each sealed, synced and worked out by three copies. The outbox's three write six rows. A transfer writes four, and ten rows of locks. So with free locks it would **equal** the outbox, and sharing every `Decide` would give one and a half times. Four accounts take seven entries, against five.

Through one bank, the limit is the thread of the bank's leader. Under one tag it spends 13 µs on a transfer that comes by itself, and 8 µs in a pipeline. Among six nodes, it also has a copy of half the customers' ranges, and so one cold entry for each transfer. At the 13 µs of a plain entry, that alone gives half of the rate under one tag. So the first target is the roofline of six nodes. Among 450 the bank's node has almost none of that work.

Two hot accounts hold one lock through `Lock`, `Decide` and `Finish`, and a leader and then its follower work each of those out in turn. That is about 100 µs a payment however many share the lock, or 10,000 a second.

The profile is flat. Allocation is the largest item, at 7%, and Valgrind counts about 450,000 instructions outside SHA-256.

## What was changed

| Change | Load | Before | After |
|---|---|---|---|
| [Reads by range, with recent points and lists of writes](../decisions/reads-across-tags.md) | `realistic` | 106 | 159; 162; 168 |
| A key's heat counts each use in a batch, a batch locks its hottest key first, and a first lock has no other resolved | One bank, hot, pipelined | 2 | 2; 3; 4 |
| Locks by hash and written behind, and shares that the router works out. These were timed together | One bank, pipelined | 23; 29; 30 | 36; 39; 39 |
| | One bank, one by one | 20; 21; 22 | 23; 25; 25 |
| | 32 banks, pipelined | 28; 28; 30 | 31; 35; 35 |
| The head of a line stays there while it waits for the line's own key, and 600 payments may follow it. It was timed with the last two | One bank, hot, pipelined | 2; 3; 4, with errors | 8; 8; 9 |

