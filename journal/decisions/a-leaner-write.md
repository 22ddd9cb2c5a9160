# A leaner write, and why it is not lean enough

> **Speed and scale.** A dozen changes took a write's peak from 30% below the last release to about 19% below. Every target is missed, and no single cost is left that is large.

**Problem.** A write took 21 µs of CPU against the last release's 17, and the aim was 8, with twice the rate within 10 ms. [An earlier page](bytes-stored-once.md) blamed the fixed costs of each range's small batch.

## The result

`5afc9e75` and this build ran in turns, three times, on a quiet 32-vCPU AMD EPYC guest, with thin LTO. Three nodes and a router shared six cores. Each load ran for 5 s, on one cluster for each kind of traffic, with 64 ranges. Fixed rates were sent one by one.
The rows for plain values and for 30 nodes ran meanwhile on other cores, with data in memory. No answer was wrong, and no request failed. This build also has the change feed, and the other changes of the time to reads and to the store.

| | `5afc9e75` | Now | Target |
|---|---|---|---|
| Mixed traffic: writes' p99 at 130,000 a second, ms | 7.6; 8.0; 8.0 | 9.0; 9.4; 9.7 | |
| At 180,000 | 9.9; 10.2; 9.8 | 21; 21; 21 | 10 at 360,000 |
| Its peak, thousands a second | 405; 402; 434 | 318; 326; 374 | |
| Payments: p99 at 30,000 | 5.2; 5.8; 5.2 | 7.4; 7.2; 8.8 | |
| At 45,000 | 98; 136; 10.6 | 103; 60; 350 | 10 at 60,000 |
| Their peak | 75; 72; 74 | 77; 84; 82 | |
| Only writes: p99 at 25,000 | 4.5; 6.1; 6.5 | 3.3; 3.1; 56 | |
| At 90,000 | 7.5; 8.7; 8.6 | 9.6; 8.5; 11.6 | |
| Their peak | 351; 369; 342 | 230; 308; 285 | |
| CPU for each, µs | 13.5; 12.7; 14.0 | 19.6; 14.9; 15.9 | 8 |
| Of that, in the nodes' loops | 7.6; 7.3; 7.8 | 11.4; 9.0; 9.4 | |
| Plain values: peak with 64 ranges | 680; 626; 705 | 478; 519; 493 | No fall |
| With 1,200 | 551; 516; 568 | 431; 371; 372 | 0.9 of that. It is 0.75 |
| With 15,000 | 359; 449; 409 | 320; 301; 330 | 0.75. It is 0.65 |
| 30 nodes on eight cores: p99 at 15,000 | 2.5; 2.5; 2.4 | 4.3; 3.2; 3.3 | |
| At 20,000 | 5.0; 4.8; 4.3 | 11.7; 6.4; 11.0 | |
| At 30,000 | 8.9; 11.0; 7.0 | 43; 17; 29 | 10 at 60,000 |

So within 10 ms, mixed traffic is at about 0.7 of the release, payments are level as far as these steps show, and 30 nodes are at 0.5 to 0.7. Both builds seem to stall under payments from 45,000 on, which was [the generator's fault](stalls-under-payments.md).

## The roofline

Three chain hashes take about 0.9 µs, the seals and ciphers about 1, and the kernel's copies about 1. The skeleton, which stores nothing, needs 6.5 in all.
Outside the nodes' loops a write now takes 6 to 8 µs, in the router, the log's thread, checkpoints and merges. So 8 would have left the loops next to nothing.

## What the profiles showed

- **With 64 ranges at the peak, the guess was wrong.** Batches are large, and the loops wait for memory: for the allocator's next block, for each outcome as it is applied, and for the cached row that a write replaces. A write outlives its core's cache.
- **Below the peak, or with 1,200 ranges, it was right.** A batch is then about one write, and the loops need twice as long for each. Much of that was [prefetches that never happened](dropped-prefetches.md).
- **After the changes the profile is flat.** With 512 writes in flight the kernel takes a quarter of the loops' time, and none of our functions has over 2% of all samples.
- **For mixed traffic sent one by one, the router was the first limit.** Its two threads were over 90% busy from 150,000 a second on, half of that in the kernel. That was measured before these changes.

## What was built

[Another page](../measurements/switches-drawn-by-the-clock.md) has what most of these gain by themselves. Only the prefetches were well beyond the error.

| Change | Why |
|---|---|
| [Early entries, and a promise to the leader](early-entries.md) | One sync's wait, and not for the slower follower. They cost up to 7% and 3% more CPU |
| A turn's records go into the log as one | One frame and one call of the cipher. Old logs read as lists of one |
| A promise, a sync or a first acknowledgment settles no copy | They change only Raft's numbers |
| A sync that covers several of a copy's batches calls it once | Those batches then share their notes |
| Bundles have room for later entries | No allocation for a batch, and no second copy at the leader |
| A value is decoded into the buffer of one just applied | mimalloc hands out blocks that were freed long ago |
| Usual notes are read and written without serde | About 560 instructions a note, from 1,200. Not timed |
| `review` skips accounts with nothing open | Neither counted nor timed by itself |
| [Seals by POLYVAL](seals-by-polyval.md) | 2,500 fewer instructions |

## What failed, or was not built

These had one run of 3 s each, with 512 writes in flight, where the build without them served 96,000 a second.

| Trial | Thousands a second | Verdict |
|---|---|---|
| A leader holds new entries back while a sync is under way | 93 | The loops' CPU fell by 6%, but writes waited longer |
| Turns at least 300 µs apart | 85 | The same, and worse |
| Syncs at most 500 µs apart, in place of 1 ms | 96 | No change |
| No gap between syncs | 120 | Perhaps a lull of the host: at 100,000 a second the median only went from 6.0 to 5.8 ms. Worth another trial |

**One note for all of a turn's promises and acknowledgments was not built or tried.** They share a packet already. Each range must still compare its own hash and give its own confirmations, so by our reading it would save only each note's header.
**Letting values point into the message that brought them** was not built either. An idle range's last entry stays unapplied for a second or more, so thousands of ranges would each keep a whole message.

## What bounds it

A batch still takes twelve calls on three copies, each of 3,416 bytes and with a dozen lists of its own. Only fewer batches can change that: one log for all the ranges that share a leader and its followers, as the skeleton has.
That would serve three nodes, and do little for 450, where few ranges share all three.

## A second look, which gained nothing

[A patch](a-leaner-write.patch) has the switches. None was kept.

**No gap between syncs.** These are three runs of 5 s of mixed traffic on a quiet machine. A second cluster ran on its other cores. That was a mistake: peaks rose by about a quarter whenever it had ended, so we do not compare them.

| A write's median, and p99, ms | With the gap | Without |
|---|---|---|
| 130,000 a second, on a disk | 4.9, 9.9; 8.2, 124; 5.4, 10.4 | 6.3, 11.3; 6.0, 11.6; 6.2, 12.3 |
| 180,000, on a disk | 5.2, 11.5; 8.5, 30; 5.8, 13.1 | 11.0, 130; 6.8, 16.1; 7.9, 29 |
| 180,000, in memory | 6.5, 20; 7.4, 131; 6.8, 27 | 8.7, 24; 7.4, 30; 8.2, 102 |

So the gap stays. A write was no quicker with no disk at all. The router's threads were 91 to 96% busy, and the nodes' loops 54 to 79%.

By reading the code, a write waits for five turns of nodes' loops: the leader takes it, the leader's sync ends, a follower hears that, it gets the other's promise, and the leader gets the acknowledgment, with one more if the follower's own sync ends last. The release needed four.

**No early entries while a turn writes to many ranges.** We reasoned that they save nothing once a sync is shorter than a turn, and cost a call of each follower. The clock changed the switch every 400 ms, in one run of 12 s on a crowded machine, with data in memory.

| Plain values at peak, thousands a second | Always early | Only up to 32 ranges a turn | Never |
|---|---|---|---|
| 64 ranges | 287 | | 255 |
| 1,200 | 189 | 177 | 171 |
| 15,000 | 231 | 223 | 231 |

The guess was wrong. In the same way, mixed traffic served 193,000 as it is, 192,000 with nodes that gather from their second socket on, and 208,000 with syncs 2 ms apart. One such run cannot tell those apart.

**Profiles.** At the peak of writes the loops took 10.6 µs for each, against the release's 8.7. The chain's SHA-256 is 0.9 of that, and is now the largest function. With 1,200 ranges, prefetching copies takes 8% of the loops.
Under payments, 6% of the loops' time is mimalloc's small allocation, mostly its read of a free block that has left the cache. It has many callers, and jemalloc [gained nothing](pauses.md) before.

The order of work within turns was [tried later](nodes-between-clients.md). It gained in the router, and not in the node.
