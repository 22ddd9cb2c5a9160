# The state store: our own tree over lsm-tree's tables

> **Storage.** Our own tree over a library's tables. **Later reversed in part.** The tables are now our own too.

**Problem.** A node calls its store from the event loop, about 1.4 times for each client operation (0.8
reads, and 0.2 writes on three copies). At 4 to 5 µs a call, a stock LSM store would take a third of the
20 µs that 50,000 operations a second per core allow. The store must also save all ranges' data and applied
positions in one atomic step, and survive damage to one file.

**The first plan** was `lsm-tree`'s `Tree` with a buffer and a row cache in front. Reading its source
(3.1.10) ended that:

- It holds the write lock on its version history while it syncs a new manifest, and at the end of a
  compaction. Every read and insert takes that lock, so a slow sync stops the event loop.
- It writes a checksum of its manifest, and does not verify it on opening.
- One missing or unreadable table makes the whole tree fail to open, and its levels cannot be edited from
  outside. A single flipped bit in a footer would cost a node all its copies.

Its table files are sound, and their writer and reader are public, though hidden from its documentation. So
we use those, pin the version, and keep every call in `store/table.rs`. The manifest, merging and salvage
are ours. One more trap there: the footer reader allocates by a count before verifying it, so the manifest
holds a checksum of each table's tail.

**Measured.** Commit `0aebcb7` has RocksDB 11.8 and the bare `Tree` behind the same trait
(`store_speed --store rocksdb --seconds 10 --stream-mb 600`), with equal memory settings, Bloom filters, no
compression and no log. Three alternating runs on a heavily loaded 32-core machine,
tables in the page cache. CPU µs for each operation, background threads included:

| 1 million keys, 1 GiB | Ours | RocksDB | `Tree` |
|---|---|---|---|
| 80% reads, Zipf 0.99 | 0.97, 0.72, 0.96 | 3.09, 2.92, 3.45 | 2.67, 3.06, 2.74 |
| Load | 3.14, 1.41, 1.76 | 3.07, 2.95, 3.19 | 1.94, 2.77, 1.99 |
| Read of any key | 1.06, 0.99, 1.08 | 3.74, 5.29, 4.20 | 4.92, 5.44, 4.47 |
| Scan of ten | 18, 22, 21 | 17, 25, 20 | 19, 25, 19 |
| Longest 32 calls, ms | 17, 23, 24 | 24, 8, 18 | 113, 254, 142 |

| 4.7 million keys, 128 MiB | Ours | RocksDB | `Tree` |
|---|---|---|---|
| 80% reads, Zipf 0.99 | 5.59, 4.74, 5.67 | 6.74, 6.83, 7.77 | 7.70, 7.05, 8.60 |
| Load | 3.35, 2.94, 3.19 | 4.19, 4.41, 4.53 | 3.48, 3.34, 3.88 |
| Read of any key | 12.3, 9.3, 11.3 | 6.2, 5.9, 6.7 | 9.1, 6.3, 7.7 |
| Scan of ten | 152, 183, 101 | 20, 15, 24 | 27, 24, 23 |
| Streams, MB/s of 150 offered | 116, 57, 95 | 118, 136, 73 | 143, 150, 148 |
| Longest 32 calls, ms | 20, 33, 8 | 12, 118, 118 | 307, 235, 442 |
| Longest refusal of writes, ms | 1214, 1213, 138 | none | 102, 65, 105 |
| Peak MiB | 154, 155, 158 | 179, 205, 188 | 267, 260, 267 |

Ours takes a third of the CPU on the main job in memory, and a quarter less with large data. Most of that
is the row cache, which the rivals did not have and could be given; RocksDB's own was not tried. Ours loses
on uniform reads and badly on scans just after a bulk load, when it has many runs and is still merging
them. That is the price of tiers, which we chose because background CPU counts against the main target.
Levels were not built. RocksDB would also need libclang, and took nearly three minutes to build on 8 cores.

**What went wrong on the way.**

- Checkpoints at first simply waited at 48 runs. A flat-out writer was then refused for 1.6 and 1.8 s at a
  time. Delaying each checkpoint a little from 24 runs on cut that to 0.20 and 0.15 s. It still reaches
  seconds when the machine has no core to spare for compaction.
- The shares of memory first added up to 15/16, and the process passed a 256 MiB setting by 55 MiB. The
  peaks above are after one correction; a second took 32 MiB of fixed costs off the top.

## Its share of the main load

In a profile of three nodes at their peak, the store's threads took 24% of the nodes' CPU: 11% to sync the log, 9% to merge
and 4% to checkpoint. They run on spare cores. The event loops are the limit, and there the buffer's tree took about 8% of the
nodes' CPU and the row cache about 5%.

Comparing the tree's keys as machine words, without `memcmp`, gained nothing that could be measured: a random load took 1.3,
2.0 and 1.7 µs a row on the calling thread, against 2.0, 2.0 and 1.5. The time goes to waiting for the tree's nodes. A hash
table would avoid that, but the comparison of copies scans the buffer several times a second, so it was not built.
