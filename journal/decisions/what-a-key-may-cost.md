# What one key may cost a process

> **Links and operators.** Kind and size first, and a share for each key.

**The problem.** A coordinator's key sent 32 MiB blocks on seven links and held repair for as long as it liked. An observer's took
a 128 MiB node to 1.1 GB. Links had one size limit for every message, bounds for each link but none for a key, and decoded
before any role looked at the sender.

## Kind and size first

A message now travels behind five bytes: its kind and its length. Reading the kind from the encoding's own tags would have
saved one, but tied the table to the order of variants. A false label gains nothing, since decoding is bounded by the label's
limits and the result must match it. A refused message is skipped and the link stays open. Closing it would let a sender
make us pay for a handshake each time, and would lose whatever the liar sent next, which may be evidence.

## Time

| Option | Why not, or why |
|---|---|
| A price for each kind of message | Approvers had one. It priced the hostile block at six signatures, and any guess can be as wrong |
| Measure, and drop a debtor's messages | Dropping still costs the decryption, and an honest burst loses heartbeats |
| Measure, and stop reading a debtor's links | Chosen. TCP holds the sender back, it costs nothing, and nothing is lost |

Wall time would blame a sender for our own pauses and syncs, so a charge above 1 ms is checked against the thread's CPU clock.
Back-pressure hides a flood from any quota behind it, so links report it themselves. Debt alone is no sign: an audit that
fetches block after block is always in debt. But it waits for each answer and so empties its link, which a flood never does.

## Memory: two wrong measures

The decoder used to count the bytes outside strings, on the guess that each became "dozens". We wrote a search for the
costliest encoding. It knows no types: it grows an encoding while the decoder asks for more, then repeats one list's item.

| What is counted | Worst request | Worst piece of a snapshot |
|---|---|---|
| Bytes outside strings, 4 Mi | 205 MiB | not found by that version of the search |
| Numbers, lengths and tags, 2 Mi | 146 MiB | 192 MiB |
| `size_of` each list item and box, 64 MiB and then 32 | 82 MiB | 72 MiB |

These are peaks of allocation, with the spare room of growing lists. A count could go no lower, since a legal transaction has
seven fields to an operation and a hostile one three. The last row needs a wrapper around serde's traits. It finds a box by its
contents being larger than the place they are decoded for. It replaced a test on every byte, and in a rough trial decoded
requests, notes and replies no slower than the bare decoder.

The piece's limit is now 40 MiB, for a range whose kept replies are all one-item lists. A batch's was 64 MiB, because the largest legal transaction took that. Since a
command names at most 5,000 keys, it is 16. We tried 32 first, and a transaction of a million tiny operations then held a `dev` build for 52 ms.

## What the test on real processes found

With all that in place, 131,000 requests of six bytes in one batch took a node to 110 MiB and held it for 56 ms. Each was cheap
to decode, but a message is handled without a break. With 32,768 items to a batch the peak was 66 MiB, and no turn passed 50 ms.

## A leader that lies

Bounds on a message say nothing of what its entries do later. A voter's key, posing as leader, attacked a node of 256 MiB for 5 s in each of seven ways. The table gives
that node's peak memory in MiB, and its turns of over 50 ms, on an eight-vCPU machine.

```sh
cargo test --release -p countersign-faults --test faults no_leader_makes -- --ignored --nocapture
```

| | Before | Bounds on entries and notes (`7b56a1f`) | With large entries weighed higher, three runs |
|---|---|---|---|
| An entry of 300,000 effects | 227; 29 turns | 36 | 33 |
| 100 entries of 10,000 effects | 456; 27 | 128 | 91 to 92 |
| A million empty entries | 196; 21 | 93 | 90 to 94 |
| Small entries that are never committed | 535; 43 | 83 | 40 to 44 |
| Two of 7 MiB at a time, never committed | 1,998; 4 | **269; 2** | 102 to 114; **1, of 50 to 54 ms** |
| 30,000 requests for consent | 24 | 25 | 24 |
| 30,000 requests for a log with 7 MiB in it | 268; 2 | 187; **1** | 118 to 126; **1, of 55 to 65 ms** |

We had counted an entry as lying in memory twice, and forgotten that a checkpoint saves every unapplied one. For the two turns that were left, a message now brings one large
entry at most, and a turn answers 4 MiB of requests for the log. One run since, on a busy 32-vCPU machine, had no long turn and at most 96 MiB.

[The bounds](../../docs/internals/processes.md#short-iterations) must never stop an honest range. Notes wait and are not dropped, since a repair sends thousands that each cost a signature. The
share of memory is for each leader and not for the node, or one liar could fill it for all. And a little is taken beyond it, because a new leader can commit nothing until its
followers hold its opening entry, which may lie behind the largest write.
