# Where the time went, and the designs that lost

> **Speed and scale.** Where the time went, and the designs that lost. **Later reversed in part.** The router now asks a follower about each read, where the leader used to.

Figures are from the machine of [docs/operate/performance.md](../measurements/past-performance.md). Runs of one build differ by a tenth or more, so smaller
differences mean little.

## The work

The baseline already peaked near 500,000 operations a second, but at 300,000 its p99 was 11 to 17 ms. The three event loops of
the nodes were the limit, and their profile was flat and made of waits for memory.

| Change | Why | Measured |
|---|---|---|
| Prefetch rows in batches (`12b5a25`), and pack applied log entries (`2e20c74`) | The row cache took a fifth of a loop's time, and freeing cold entries and reusing their memory about a tenth | Together, peak 603, 593 and 353 thousand against 497, 564 and 482 |
| One codegen unit and full LTO (`2c90a19`) | | 640, 691 and 555 thousand in the same rounds. The build takes over twice as long |
| Table writers yield (`e7a3a0b`) | A loop that woke behind one waited for a whole time slice | Turns over 3 ms: 5, 0 and 1, against 10, 6 and 1 |
| Staggered checkpoints and smaller syncs (`48f136f`) | Three nodes take the same writes, so they all checkpointed at once | p99 at 350,000 a second: 11 and 11 ms, against 49 and 24 |

Tried and dropped:

- Starting turns 400 µs apart, as large clusters do, saved about a sixth of the CPU at 300,000 a second. It raised the median
  from 2.5 to about 4 ms, and did not help p99.
- Prefetching each copy's state, for 12,000 ranges: 399, 406 and 360 thousand against 344, 383 and 382.
- Never returning memory to the kernel made no clear difference.
- I guessed that starting a log segment caused the slow syncs. It was a small part of them.
- Turning off huge pages with `prctl` (`ab7a080`) saved no memory. The saving that I had measured came from the allocator's own
  option, which also makes it return smaller pieces. The node now leaves room for that waste.

A hot account's postings each write three rows with long, similar keys, and look for an id that is absent. Comparing keys and
copying lead that profile. With 64 connections the round trip was the limit (30,000 a second), and 512 reach 50,000.

## Not decoding

A later profile gave a fifth of a node's loop to log entries. A write was encoded four times and measured twice on its leader,
and cost each follower four allocations. Another 6% was reads that missed the row cache, since followers' rows, which nobody
reads, took two thirds of it.

These comparisons kept two clusters running and loaded them in turn, for 2 s at a time, on a machine that was busy with other
work. Only the figures within a row can be compared.

| Change | Peak before, thousands | After |
|---|---|---|
| Entries stay encoded, and followers leave the cache alone (`3dbbdd1`) | 259, 277, 319, 295 | 344, 320, 246, 342 |
| Requests, replies and notes stay encoded too, and copies are prefetched (`d749224`) | 529, 508, 624, 572, 519, 425 | 656, 453, 602, 557, 512, 512 |
| The same, with 12,000 ranges | 427, 329, 285, 389 | 431, 357, 318, 402 |

I expected a tenth from the second change. With 64 ranges it is lost in the noise: the copies that it adds cost what the
allocations did. It stays for the gain with many ranges, which showed in every pair.

None of these helped:

| Tried | Result | Without it, in the same rounds |
|---|---|---|
| jemalloc with huge pages | Peak 543, 585 | 585, 542 |
| The system's allocator | Peak 211, 243, 216, 197 | 344, 320, 246, 342 |
| Table writers in the idle scheduling class | p99 at 420,000: 64, 40, 40 ms | 42, 17, 344 |
| Short time slices for the syncing thread | p99 at 380,000: 70, 38, 48, 36, 14 ms | 26, 56, 334, 18, 26 |
| Keeping freed memory for 30 s | p99 at 400,000: 18, 128, 15, 24, 35 ms | 14, 30, 19, 16, 23 |
| Paced turns with six nodes | p99 at 280,000: 40, 31, 14 ms | 19, 18, 17 |

## Why etcd was slow

Our script got 12,000 to 18,000 operations a second from etcd, where another generator had got about 50,000. I suspected the
client, and then a short warm-up. It was neither. Twenty seconds of load averaged 16,000, and the other generator got 11,000 from
a store that our script had loaded, against 40,000 from its own. A shorter commit interval, fewer requests in flight and other
settings of Go's collector all stayed under 20,000.

The difference was the order of loading. With the same transactions, a scrambled load gave 20,000 and one in key order 40,000 and 34,000.
A heap profile shows why collection matters: each read copies a buffer of some 90 KB. Presumably a scrambled load scatters the
index that every collection must walk, but I did not confirm that. The script now loads etcd in key order.

## When batches do not form

With 24 nodes at 2,500 operations a second each, sending took 21% of the CPU, receiving 8%, the syncing threads 16%, and switching
threads over 12%. No function of ours took 1%. So the only large lever is the time between turns:

| Turns apart | 30 nodes: operations per CPU-second | p99, ms | 6 nodes | p99, ms |
|---|---|---|---|---|
| Not paced | | | 4,600 (kept) | 3.1 |
| 0.5 ms | 7,800 and 7,700 (kept) | 8.3 and 9.0 | 7,800 | 5.0 |
| 1 ms | 9,000 and 9,000 | 11.5 and 13.8 | 11,000 | 7.8 |

Six nodes would meet the target of 10,000 at 1 ms. But their median latency goes from 1.2 to 5.3 ms, and a client that waits for
each answer slows down in proportion, all to save cores that were idle. Small clusters stay unpaced. For large ones, 1 ms breaks
the bound of 10 ms before any real network is added.

Two ways to send less were worked out for 450 nodes and 30 routers, but not built. A witness could forward the confirmed reply,
which saves one of a read's four messages. But a leader would no longer notice a dead witness, and a router would have to believe
nodes that it never asked. The second follower could get its entries late, with other traffic. But two nodes exchange only about
seven messages a second, so few would find company, and every write would wait for one chosen follower and not the quicker of two.
Together they would save about a fifth of the packets.

## Trade-offs

Commit `580830c` has every alternative, chosen by `COUNTERSIGN_TRIAL`, and `d748317` removed them. They are prototypes that
handle no faults. Three nodes and three routers shared six cores, in closed loops on the main load. There were two rounds, as a
third ran out of time.

| Design | Pipelined, thousands | Unpipelined | One client's read, ms | Its write |
|---|---|---|---|---|
| Kept | 540, 509 | 179, 161 | 0.29, 0.34 | 0.71, 0.76 |
| `unchecked-reads` (`6f30115`) | 478, 525 | 197, 196 | 0.22, 0.20 | 0.85, 0.71 |
| `router-witness` (`6f30115`) | 484, 462 | 166, 173 | 0.25, 0.26 | 0.80, 0.81 |
| `router-inside` (`8aedce6`) | 490, 519 | 166, 180 | 0.30, 0.32 | 0.71, 0.78 |
| `sync-on-loop` (`580830c`) | 411, 438 | 165, 146 | 0.31, 0.29 | 0.94, 0.94 |

**Reads.** Removing the check is the most that leases could gain: nothing with pipelines, about 15% without, and a tenth of a
millisecond for a lone read. Having the router ask the leader and a witness at once saves half of that delay, but lost a tenth of
the peak, and would put a safety rule in the router. The leader keeps asking.

**Routers.** One as a thread in each node, passing its own node's messages through memory, was no faster. Only a third of its
traffic stays inside with three nodes, and almost none would with 450. Separate processes keep clients' parsers away from nodes' keys.

**Threads.** Syncing on the event loop saves two wake-ups a batch, but holds up reads and lost a fifth of the peak. More loops on
the same cores lose too, as six nodes show against three. So a node has one loop and one thread that syncs.

## Why targets were missed

These profiles are from `perf record` on builds a little earlier than `24ee4ca`, on a machine that was busy with other work.

**Twice Valkey's peak** is 810,000 within 10 ms, which is above our peak. The three event loops are saturated there, and mostly
wait for memory. Beside them, routing takes about 60% as much CPU, and syncing and compaction 25 to 40%.

| Share of a node's event loop | 64 ranges | 12,000 ranges |
|---|---|---|
| The kernel | 18% | 15% |
| Copying bytes | 12% | 9% |
| Filing written rows in the buffer's tree and the cache | 12% | 10% |
| Allocating and freeing | 11% | 9% |
| Finding and updating each copy's state, in `handle_message`, `serve`, `dispatch` and `flush` | 6% | 18% |

**With 12,000 copies** the last row triples, since writes no longer share a message to their range, and each copy's state misses
the processor's cache.

**Six nodes** have five times the links, so smaller batches. They serve about 63,000 operations for each CPU-second, where three serve
100,000, and their loops and routers outnumber the cores.

**A killed rack** is repaired on cores that the load nearly fills. In one profile the worst moment was the start of copying, when the rate
served fell by a third and zeroing fresh pages led the profile. Syncs stayed fast. Copying now starts slowly, and the runs above were not profiled.

**One client's write** passes between threads many times, and waits for a sync. Its p99 was not profiled, and etcd's runs overlap ours.

## Earlier figures

On the main load within 10 ms, three nodes served 403, 411 and 348 thousand a second at `24ee4ca`, and the `baseline` tag 250, 313 and 310
in the same rounds. Their peaks straight after loading were 493, 622 and 533 against 618, 492 and 474. Table writers then came to [yield less
often](yielding-to-clients.md), and `03ec6d8` (0.2.0) gave 341, 244 and 373 on another host, so either may explain the gap.

A rack killed at `24ee4ca`, under 317, 253 and 317 thousand a second, gave a p99 of 20, 81 and 189 ms: two misses of the 50 ms.

## Not done

The comparison of copies still hashes on the event loop. The write buffer's tree is the largest single cost left, at about
a tenth of a loop. A hash table over sorted runs should halve that, but would slow every listing.
