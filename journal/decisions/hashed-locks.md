# Keeping new locks only in a hash table

> **Speed and scale.** Rejected: the trees of locks were a seventh of a node's profile, and taking them out gained nothing.

## The problem

A transfer across tags takes about four times the CPU of one under a single tag. We sampled the six nodes' loops with `perf record --call-graph dwarf`, under payments through one bank.

| Part of a node's loop | Deep pipelines | 20,000 a second, one by one |
|---|---|---|
| Sending and receiving, in the kernel | 9% | 37% |
| The trees of locks: changes, searches and the sweep for old ones | 15% | 8% |
| The rest of `Lock` and `Finish`, with their reads | 15% | 8% |
| `Decide` | 7% | 3% |
| Decoding steps | 7% | 4% |
| Hashing the log, and seals | 4% | 2% |
| All else, in many small parts | 43% | 38% |

Each row of a lock goes into its tag's tree and into a queue, and each tag into another tree. Nearly all are gone before anything lists them.

## What was tried

[The patch](hashed-locks.patch) keeps a busy node's new rows in one hash table, and sorts them only when a scan or a checkpoint comes. The sweep lists keys without sorting. `Finish` also borrows its holder's keys, where it allocated them.

I expected 15% less CPU in the nodes. Old and new ran side by side, with six nodes on twelve cores each, and changed places for each trial of 3 s. The new build also had [the changes for contention](a-backlog-of-payments.md), which these even loads seldom meet. Cells give the CPU of all processes for one transfer, in µs.

| Load | Before | After |
|---|---|---|
| One bank, deep pipelines | 165; 162; 173 | 167; 165; 184 |
| The same, with only the hash table switched | 165; 161; 174 | 165; 159; 175 |
| One bank, one by one | 262; 260; 304 | 261; 237; 278 |
| 32 banks, deep pipelines | 265; 232; 276 | 271; 238; 248 |
| One bank at 20,000 a second | 420; 450; 435 | 418; 443; 440 |
| Its p50, in ms | 18; 15; 19 | 14; 13; 14 |
| Its p99 | 76; 30; 66 | 94; 26; 59 |

## The choice

It was left out. Payments that come one by one may gain up to 9%, and nothing else does. That does not pay for a third place in which a lock can be, where every missed case is a wrong answer.

We did not find why pipelines gained nothing. Their rows may outnumber the table's bound of 8,192, or the samples may have been waits for memory, which the next code to touch the key then pays.

One row for all of a tag's locks would save six of a transfer's ten rows of locks. I estimate that at a tenth of a node's loop, which would meet no further target, and did not build it.
