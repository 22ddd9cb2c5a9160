# Aged data, against the release

> **Storage.** No target for aged data is shown to be met. The run found a regression: the idle class starved the store's I/O.

The build of `9ae7625d`, which encrypts, ran beside `5afc9e75`, which does not. Both had thin LTO, and five cores for a cluster. **Each figure is one run.** Payments, postings and expiry ran side by side on one disk, and a compiler ran beside their first minute. Cold reads and repairs took turns.
[A patch](aged-data-against-the-release.patch) has the switches, and logs each slow call of the file system. **The idle class was on, and large stores merged late. Both were then undone, and [a later run](../decisions/the-tenth-minute.md) did far better.**

| | `5afc9e75` | New | Target |
|---|---|---|---|
| Payments, thousands a second: the first 8 s, and minutes 2, 5, 7 and 10 | 35.7, 38.3, 30.8, 28.2, 29.3 | 32.0, 50.6, 40.4, 38.8, 32.1 | 47 in minute 10, and level |
| Write p99 in minute 10, ms | 231 | 138 | |
| Nodes' µs then: loops, readers, merges | 71, 38, 24 | 60, 36, 16 | |
| Postings a second after 16.7 million ids, with 512 MiB | No room on the disk | 23,700 | |
| With 256 MiB | | **6,400 and 7,700, with stalls of a second and failed requests** | 30,000 |
| Nodes' µs for a posting, in the minute before ids expire, and in the two after | 184, 207 | 212, 215 | 5% more |
| Its p99 in those two minutes, ms | 60 to 1,073 | 10 to 11 | |
| Peak on 20 times memory | 39,100 | 39,200 | |
| Write p99 there at 10,000, 20,000 and 25,000 a second | 7.3, and then out of time | 11.1, 18.6, 13.7 | 10 at 40,000 |
| Write p99.9 at 10,000, over 6 s | 10.2 | 14.5 | 10 |
| Repair: MB/s into a node, and ms of CPU a MB | 48 to 53, 7.9 | 24 to 69, 8.5 | 100, 5 |
| Write p99 before and during it | 4.6, 40 | 7.2, 77 | Twice |
| A full node's start after a kill | Not run | 8.0 s, with 2.5 s of CPU and 49,000 reads on its first thread | 3 s |

The first 8 s were slower than later minutes in both builds, so the ratio to them means nothing here. Minute 10 is 63% of the best minute. Expiry seems to add under 5%, but had no control. The full node may have shared its disk with the loading of the cold data.

## Stalls

The log's longest sync took 168 ms. Those of checkpoints and merges took up to 5.6 s, through [the idle class](../decisions/merges-out-of-the-way.md#why-the-idle-class-is-off).
The earlier stalls of 280 to 420 ms at a low rate did not appear, and **are not traced.** Removing whole tables is the only suspect that was changed.

## Postings

Merges wrote 11 to 19 KB for each posting, against the usual 4. So a space probably had over 24 runs, and each checkpoint waited for steps of merging. The nodes restarted every 22 s, and each start abandons the merges under way.
On that same backlog the switches gave 9,200 without the new folding, 7,700 without screens, 9,300 with direct writes, and 8,200 without the idle class. The stalls hide whatever those gain, and show that **the idle class need not be the only cause.** An earlier run had 12,300.
Loops took 144 to 156 µs with screens and 194 without. The new folding took read calls from 13 to 8.

## What to try next

1. Postings again, with a count of each space's runs.
2. Images in pieces of 256 KiB, which give way 2.5 times as sharply. Together they took the p99 during repair from 77 ms to 27, at 26 to 47 MB/s. That is one run, so it is only in the patch.
3. A listing of a quiet account reads its runs one after another. Reading threads are still 30% of a node in minute 10.
4. Replay still reads on its first thread.
