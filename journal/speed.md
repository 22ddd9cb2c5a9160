# Where the time went, and the designs that lost

Figures are from the machine of [docs/speed.md](../docs/speed.md). Runs of one build differ by a tenth or more, so smaller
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

## Not done

The comparison of copies still hashes on the event loop.
