# What a transfer costs

> **Speed and scale.** A transfer across tags is three entries, and costs more than the outbox did. One bank takes about 40,000 a second, and most targets are missed.

Unless a row says otherwise, runs have six nodes and one router on twelve cores of an otherwise idle 32-vCPU guest, 64 ranges and a million customers. A second cluster ran on the other cores. Builds are `--profile counted`, and each trial is 4 s on a fresh cluster. A transfer is `ONCE ... ATOMIC` with two `ADJUST`s and a record of 128 bytes. Every balance was read back, and none was wrong.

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

Two hot accounts hold one lock through `Lock`, `Decide` and `Finish`, and a leader and then its follower work each of those out in turn. I estimated 100 µs a payment however many share the lock, or 10,000 a second. The changes below brought it to about 70.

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
| A turn's `Decide`s share an entry. It was switched off in a copy of the final build | One bank, one by one | 25; 26; 26 | 30; 29; 31 |
| A batch that loses a conflict comes back in parts. It was switched off in the same copy | Four accounts, hot, pipelined | 3; 3; 3 | 4; 4; 4 |

## The targets

These are of `83a2196c`, three trials each, in thousands a second.

| Load | Pipelined | One by one |
|---|---|---|
| One bank, under one tag | 116; 130; 124 | 71; 73; 80 |
| One bank | 38; 42; 41 | 27; 31; 29 |
| 32 banks | 35; 36; 39 | 27; 29; 27 |
| 32 banks, by the outbox | 56; 58; 61 | 33; 40; 38 |
| 32 banks, with twice the nodes, cores, routers and connections | 63; 62; 61 | |
| Two customers and two banks, with `ADD` | 19; 19; 22 | |
| The same by the outbox | 38; 39; 45 | |
| Two hot accounts | 14; 13; 15 | |
| One bank, hot customers | 8; 12; 11 | |
| 32 banks, hot customers | 13; 13; 13 | |
| Two hot customers and two banks | 4, with 226 errors; 4; 4 | |

| Target | Result |
|---|---|
| At least 20,000 a second through one bank | Met, unless its customers are hot too |
| Half of the rate under one tag | **Missed:** a third in pipelines, and 36 to 42% one by one |
| p99 within 10 ms at 20,000 a second | **Missed:** 30.2; 25.3; 24.6 ms. At 10,000 it is 13.2; 12.3; 11.9 |
| Twice the outbox | **Missed:** 0.6 times in pipelines, and 0.7 to 0.8 one by one. The outbox here writes one record, where the old recipe wrote one for each account |
| Twice the nodes and cores give 1.8 times as much | **Missed in two trials of three:** 1.80; 1.72; 1.56 |
| Commands of one tag no slower | **Missed by the build as a whole,** as the next table shows. It has one history and encryption too, and the part of transactions was not timed apart |

| Three nodes on twelve cores, side by side | `5afc9e75` | `83a2196c` |
|---|---|---|
| `writes` | 274; 285; 327 | 199; 188; 238 |
| `payments` | 83; 92; 93 | 63; 72; 84 |
| `realistic`, whose `MGET`s are now of one moment | 347; 416; 401 | 189; 249; 214 |
| The same, with transfers as a third of its writes | | 83; 93; 92 |

`realistic` loses more than `writes`. In one run elsewhere only 20 of its reads went through a log, and its servers were two thirds idle. So the likely cause is the connection's order: an `MGET` across tags takes a turn of its own in a hot account's lane, where it used to leave with the reads around it. Letting it join them has not been tried.

After a router was killed under payments, all its keys could be read again within 204, 313 and 199 ms. After it was paused, that took 611, 612 and 623 ms.
After a kill, those reads did not add up to zero, which looked like a torn payment. They were separate `GET`s in one pipeline, so a home could be read before its last commit while the locked keys waited for it. In five more kills only homes were behind, and a second read was always whole.

[A later page](transfers-again.md) measures the targets again.
