# A node's long turns, and what its usual ones cost

> **Speed and scale.** A checkpoint's copies are saved over several turns, and the heartbeat prefetches them. **Not met:** an operation costs a node about what it did. Nearly half of its loop goes on packets that carry little more than one note.

## Where a loop's time goes

Sixteen nodes with 1,200 copies each shared 12 cores of a crowded machine with a router of four threads, before those shared their links. The load was 90,000 plain operations a second, sent one by one, with 80% reads and data in memory. This is one run of `perf record --call-graph dwarf` on five loops, which lost about half of its samples.

| Of 71 µs an operation | % |
|---|---|
| Sending and receiving, in the kernel | 31 |
| TLS and frames | 13 |
| The rest of links | 3 |
| Notes: checking, logging and applying entries, and promises | 13 |
| Reads | 8 |
| A leader's taking of writes | 3 |
| Sleeping, polling, and waking the log's thread | 12 |
| The rest of a flush | 6 |
| Ticks | 8 |
| All else | 3 |

The same nodes used about as much user time at 50,000 a second as at 110,000. So it follows turns and packets, and the code is cold in each. No line of ours has 3% of the user time, and the hottest wait for memory.

**Full size on one machine.** With rounds fixed at 4 ms, no early entries and 53,000 a second, each node has the 3,300 operations, 250 turns and 250 syncs a second that it has among 450. On a quiet machine and a disk that took 86 and 96 µs an operation, against the 95 of [the real run](../measurements/450-nodes-in-cells.md).
The loops took 45 and 49 of that, the log's threads 11 and 13, and the router 23 and 28. [The switches](the-log-on-a-ring.patch) are in another page's patch.

## The long turns

We looked for runs of samples in which a loop made no call to the network. Nearly all of the longest began a checkpoint, and the next were the heartbeat's pass over all copies, twice a second.

| One run of 14 s each, on a crowded machine and overloaded with writes, ms of CPU | Before | After |
|---|---|---|
| Each node's longest such run that saved copies: the median, and the range | 16; 6.5 to 29 | 2.5; 1.2 to 19 |
| The heartbeat's pass: the median, and the slowest tenth | 3.5; 5.3 | 2.4; 4.0 |

Three of the later runs were still over 5 ms, and we did not find why. The later build has other changes too. **No gain in p99 or in rate is shown:** a checkpoint comes every 10 to 60 s at these rates.

A checkpoint encoded every copy that had changed, and stored the entries that its followers might lack, in one turn. Now each turn saves 128 into the store's buffer, and the checkpoint begins when no more than that are left, or after two passes' worth.
A copy that changes meanwhile asks again. So for copies' rows this is the same as several checkpoints of which only the last is written, and it needs no new argument. The simulator's small turns save one copy at a time.

The heartbeat's pass is still one turn. Spreading it would make parts of a heartbeat older than others, and rolling restarts rely on those.

## What did not gain

A quiet machine ran these on the cell in memory, at 105,000 a second, for 1.6 s each in a random order. Times are a write's median, and the worse p99, in ms.

| | Two trials | µs an operation |
|---|---|---|
| As it is | 5.5/9.7; 4.7/9.2 | 105; 101 |
| A loop also reads its links when its sync ends | 5.7/11.7; 3.9/7.8 | 105; 103 |
| A slice of 0.1 ms for the log's thread | 5.5/9.7; 4.2/7.9 | 105; 100 |
| No early entries | 4.5/9.0; 4.0/10.2 | 103; 102 |
| That, with nodes' rounds fixed at 1 ms, and at 1.5 | 4.6/7.6, and 5.6/8.9 | 91, and 86 |
| Those, with the second read | 4.3/7.4, and 5.2/8.6 | 94, and 89 |

The second read takes 0.4 ms off a write for 3 µs, and so does a shorter round. Without early entries the median is lower in memory, but on a disk it was 7.4 and 6.6 ms, against 6.3 and 6.6. So they stay.

We also suspected bare acknowledgments of TCP, which are 0.3% of a loop, and the tick's walks through the charter, which are less.

## What stands in the way

A write is six notes, or eight with early entries, and 16 nodes have 240 links to put them on. Even at 210,000 a second a link would have 1.3 notes in a round of 1.2 ms, so most notes travel alone. A packet costs its two ends about 15 µs here. Longer rounds would share more, but a write waits for five of them.

So 57 µs an operation needs fewer links or fewer notes. Windows of four fixed nodes would give a fifth of the links, and that is a choice about [placement](cells.md). Followers that confirm straight to the router would take a hop off a write but no packet, so we did not build or model them.

On three nodes the loops and the log take 15 to 17 µs of 30 at 150,000 a second. The target of 300,000 leaves 20 for everything. [A ring for the log](the-log-on-a-ring.md) moved none of that.
