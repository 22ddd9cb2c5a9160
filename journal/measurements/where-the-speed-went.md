# Where this round's speed went

> **Speed and scale.** Each suspect was switched off by itself. Atomic `MGET` cost the most, then reads that wait for owed writes, then two syncs in a row. Most of the loss is waiting, and not work.

[The peak had fallen by 28%](cost-of-one-history.md), and no one knew why. A trial build took switches from the environment, some of them unsafe, to show what each cure could gain. [The patch](where-the-speed-went.patch) has most of them.

## Method

An idle 32-vCPU AMD guest ran two clusters side by side on one disk, each with three nodes and a router on six cores. Builds had thin LTO. Each variant had a fresh cluster, a million keys, and 4 s for each load, three times in turns.
The generator checked every answer, and none was wrong.

**These trials are short, and their places matter.** The same build gave 274 on one side and 232 on the other, since its neighbour was doing something else. Trust a gain of under 15% only if something else bears it out.
The host was also slow: `5afc9e75` did not keep 10 ms at 180,000 a second.

## Mixed account traffic

| First side | Peak, thousands a second | Writes' p99 at 180,000, ms |
|---|---|---|
| `5afc9e75` | 362; 371; 354 | 18.2; 18.2; 17.9 |
| The first [atomic `MGET`](../decisions/reads-across-tags.md), which searched the log | 87; 88; 93 | Collapsed, once with 1,430 errors |
| **`MGET` in parts, as before.** All rows below build on this | 255; 275; 274 | 30.5; 30.1; 27.6 |
| [Early entries](../decisions/early-entries.md) | 283; 302; 302 | 20.2; 25.7; 24.7 |
| Background threads in `SCHED_IDLE` | 272; 269; 284 | 22.8; 26.0; 25.7 |
| They yield after every 64 rows | 261; 286; 297 | 26.2; 28.3; 29.6 |

| Second side | Peak | p99 |
|---|---|---|
| `MGET` in parts | 231; 238; 232 | 42.2; 45.6; 43.5 |
| Reads ignore owed writes (unsafe) | 277; 302; 310 | 20.1; 24.8; 25.0 |
| No encryption at rest | 251; 258; 251 | 27.0; 25.5; 25.3 |
| No gap between syncs | 263; 258; 258 | 35.3; 29.2; 34.8 |
| A router's turn visits 24 clients | 237; 252; 272 | 29.7; 41.7; 34.3 |
| Turns gather three times as readily | 241; 237; 238 | 26.6; 37.1; 29.3 |
| Data on tmpfs | 290; 309; 331 | 19.1; 21.1; 26.8 |
| Early entries, `SCHED_IDLE`, SHA-256 and logs trimmed to 512 KiB | 368; 327; 361 | 14.1; 15.7; 16.1 |

## Writes and payments

| Only writes | Thousands a second | CPU for each, µs |
|---|---|---|
| `5afc9e75` | 270; 265; 288 | 17.0; 17.3; 16.2 |
| The trial build | 203; 193; 178 | 20.1; 21.0; 22.2 |
| SHA-256 for the chain | 187; 184; 195 | 21.9; 22.1; 20.5 |
| Logs trimmed to 512 KiB | 180; 175; 185 | 22.0; 22.4; 21.7 |
| No encryption at rest | 202; 181; 221 | 19.8; 21.2; 17.9 |
| Early entries | 198; 180; 193 | 21.7; 23.8; 22.8 |

| Payments | Peak | Its reads' p99, ms | Median write at 50,000, ms |
|---|---|---|---|
| `5afc9e75` | 70; 69; 74 | 91; 103; 94 | 4.7; 4.6; 4.5 |
| The trial build | 55; 64; 56 | 139; 95; 389 | 10.0; 7.7; 12.9 |
| Early entries | 56; 53; 53 | 203; 279; 340 | 6.8; 6.0; 5.7 |
| Reads ignore owed writes | 59; 64; 68 | 82; 85; 69 | 6.7; 7.1; 6.6 |
| `SCHED_IDLE` | 62; 62; 63 | 146; 163; 106 | 7.8; 6.3; 6.1 |

So the slow reads of payments are those that wait for an owed write. Both copies work such a read out twice, and many are listings. Under mixed traffic 5.7% of commands were asked again, against 1.1% before.

## The profile

These are shares of all samples in the nodes and the router, from one run each on a crowded machine.

| | Mixed | Only writes |
|---|---|---|
| BLAKE3 in the nodes, which for large values includes the seal | 3.8% | 7.7% |
| Encryption at rest: log, checkpoints and reads | 1.0% | 1.1% or a little more |
| Copying and allocating in the nodes' loops | 5.2% | 7.7% |
| The accounts' `review` | Under 0.15% | 0.3% |

**Encryption's 3% is still not shown end to end.** The cipher takes 1% of the samples. But plain disks served 5% more writes and 8% more mixed traffic, which is within what places and runs differ by.
Leases, the marks of `WATCH`, offers and locks had no switch, and none has a line of its own above 0.6%.
