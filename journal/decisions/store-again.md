# Choosing the store again

> **Storage.** Our own tree stays, after a fair comparison with RocksDB and Fjall.

**Problem.** [The first choice](state-store.md) gave a row cache to our tree alone, and ran nothing out of the page cache. With 49 times
its memory, 0.2.0 took 4.2 disk reads for a `GET`, and deleting data made its disk use grow. The bar was set beforehand: keep our own
store only if it wins the main number by a fifth and meets the targets for an aged store.

**Method.** RocksDB 11.8 and Fjall 3.1.10, through their public interfaces, took the place of the runs. The buffer, the row cache, the
reading threads and the resting checkpoints were the same for all, but the rivals' point reads always ran on the event loop. `83f0c1b` has them (`COUNTERSIGN_ENGINE=rocksdb`, `rocksdb-ingest` or `fjall`;
it needs libclang), and `6bd88fb` takes them out. RocksDB took a checkpoint either as one unlogged memtable or as ingested files.

## The main number

Three nodes on six cores, realistic traffic sent one by one, a million keys. The highest rate with p99 within 10 ms for 30 s, in steps of
a tenth, in thousands a second. The rivals had 4 KiB blocks, pinned indexes and filters, and no compression.

| | Ours | RocksDB, memtable | RocksDB, ingesting | Fjall |
|---|---|---|---|---|
| An idle 32-core machine, three rounds in turn | 85, 94, 94 | 83, 69, 57 | not run | under 61, 37, 41 |
| There, at peak | 196, 211, 201 | 192, 184, 179 | not run | 207, 172, 205 |
| Three noisy 8-core machines, one round each | 56, 62, 42 | 52, 43, 52 | 62, 52, 39 | 32, 26, 24 |
| There, at peak | 156, 131, 119 | 138, 137, 98 | 140, 123, 109 | 166, 127, 110 |

On the idle machine ours wins by 36% in the medians, but by 2%, 36% and 65% round by round. RocksDB's writes hovered between 10 and 11 ms
over a wide band of rates, so a little tuning, such as a rate limit on its compaction, might move it far. None was tried. At peak the lead is a
tenth, and on the noisy machines there is none to speak of. Fjall is as fast at peak, and loses in the tail.

## An aged store

`store_age` with 8.4 GB of noise, 20 times the memory, out of the page cache, on four-core machines. The rivals had 16 KiB blocks and
partitioned indexes. [Storage](../measurements/past-runs.md#an-aged-store) has the method, and our own figures.

| | RocksDB, four runs | Fjall, two runs |
|---|---|---|
| Disk reads for a cold read | 0.99 | 0.99 |
| Write amplification | 6.1 to 6.5 | 5.8, 7.1 |
| MB/s of flat-out writes, and CPU seconds for each GB | 52 to 76; 26 to 38 | 63, 83; 28, 39 |
| Space over live data, two minutes after those | 1.05 | 1.55, 1.79 |
| Back within 1.25 after a purge of 40% | 8 to 10 s | Not in 60 s: 2.6, 3.0 |
| A listing across the purge, ms | 0.6 to 1.1 | 2,500, 3,400 |
| p99 of the mixed load after the purge, ms | 1.9 to 3.7 | 0.6, 0.9 |
| Peak MiB, of 400 | 429 to 502 | 422, 427 |

With 30 GB of JSON, in one run, ingesting RocksDB wrote 44 MB/s, read 1.00 blocks, took 0.48 to 0.50 of the space and peaked at 1,458 MiB of 1,440.
So it meets the targets, except for memory, which smaller shares would mend. Ours takes 19 to 21 CPU seconds for each GB. Fjall cannot delete a span.

## The choice

Ours stays, but it has not cleared the whole bar. It wins by a fifth on the one steady machine, and meets the targets for reads, writes and space.
Whole nodes then missed those for [the hour](even-store.md#an-hour-on-three-aged-nodes) and for
[copying](../measurements/past-performance.md#copying-large-ranges), which were not run with RocksDB. It is a sound second, and these also weighed:

- Both of its crates run `bindgen`, so a build needs libclang and a C++ compiler, and takes minutes longer.
- We know of no way through its Rust interface to save the rest of a damaged table, or to ask whether a read would wait for the disk.

If RocksDB is tuned to within a fifth on a steady machine, the bar says to change.

## What it took, and what went wrong

- **The first repeat was unfair too** (`1d2f51b`). Ours seemed to win at peak by 32 to 96%. But RocksDB's file writer drops its files from the page cache,
  which sent its reads to other threads, and with no limit on compaction debt it filled the disk twice.
- **`lsm-tree`'s tables went.** A row that was not cached cost about 5 µs, and their reader cannot try a read without waiting. So the node had guessed,
  for two seconds at a time, and one stray disk read could overload it. Our format also ends the use of hidden interfaces, except to read old tables.
- **Blocks of 4 KiB everywhere** took 1.33 to 1.36 disk reads, as the indexes outgrew their cache. Blocks that grow with the store took 1.07.
- **Deleting a span** could have rewritten the tables at its edges, with no new format. Ten keys would then cost a table in every run. So the manifest
  cuts tables instead.
- **Resting merges** left the store at 1.4 times its data a minute after a purge, since overwritten rows elsewhere then count for more. Without rests it
  took 44 s to over two minutes, and at 30 GB more than three, because the large merge waited behind small ones. Now it takes them over, which also brought the aged store from 1.23 down to 0.95.
- **Compression pays.** On JSON records, in one pair of runs, LZ4 halved the space (0.61 against 1.23) and the bytes written (2.4 against 4.7 times). It cost 40% more
  CPU to write and 7% more to read. After a block that does not compress, fifteen are not tried.
- **A pull that reaches its source too early** is dropped, and asked again after a second. That looked like the reason for slow copying, but a count
  during a small repair on one machine found no such pull. It was not counted on separate machines.

The cold path has since been [taken off the event loop](even-store.md).
