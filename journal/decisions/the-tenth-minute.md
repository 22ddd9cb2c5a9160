# The tenth minute, and what bounds it

> **Storage.** Aged payments, postings and cold reads run about 1.4 to 1.6 times as fast as in `5afc9e75`, and expiry adds 4%. **Not met:** 47,000 payments, 30,000 postings, or 40,000 cold operations within 10 ms.

**Problem.** [The last run](../measurements/aged-data-against-the-release.md) had postings at 7,000 a second with failed requests, below the release, and the tenth minute of payments at 32,100.

**The 7,000 did not come back.** With no change, `e1d06905` served 11,000 and 15,000 on cores that compilers shared, and 31,000 to 33,000 on free ones, with no failed request. That folder had about 14 million ids, and before the faster runs we had deleted its 150 busiest accounts' records to save space.
The old run had the idle class on, and several clusters on one disk. We did not tell those two causes apart. **So most of the gain below is earlier work, measured properly for the first time.**

## Results

Three nodes and a router had five cores of a quiet 32-core guest, as in `scripts/aged-data`. The builds had thin LTO. The new one encrypts, and has this page's changes. No answer was wrong, and no request failed.

| Thousands a second, unless marked | `5afc9e75` | Now | Target |
|---|---|---|---|
| Payments: the first 8 s | 48.5 | 49.9 | |
| Minutes 1 to 5 | 49.3, 41.1, 40.3, 34.9, 35.8 | 53.1, 53.4, 51.5, 47.6, 48.6 | |
| Minutes 6 to 10 | 32.3, 32.2, 31.6, 32.0, 28.6 | 46.5, 41.8, 44.1, 42.6, **40.9** | 47, and level |
| Minute 10 against the first 8 s | 59% | 82%, and still falling | 80% |
| Write p99 then, ms | 258 | 112 | |
| Postings with 256 MiB, on the folders that those left | 17.4, 16.1, 8.7 | **26.4**, 16.7, 10.8 | 30 |
| Peak on 20 times memory | 42.5, 33.0, 29.9 | 54.5, 47.1, 58.2 | |
| The worse p99 there at 25,000, ms | 18, 44, 375 | 14.5, 13.6, 8.3 | |
| At 32,000 | 57, 389, 138 | 14, 57, 9.5 | |
| At 40,000 | 322, 1,860, 1,122 | **78, 164, 28** | 10 |

- Payments are **one run, side by side** on one disk, with a third cluster in memory on other cores for most of it. The other rows took turns.
- The postings' folders held about 15 million ids and 20 million. The host took 6% and 24% of the cores from the new build's second and third runs, and 14% from the release's third. Only the first pair is clean.
- The cold runs took 5 s at each rate, 7 s or more after a start. Merges were still at work in all but the new build's third.

## What each change gains

[A patch](the-tenth-minute.patch) has the switches. The first four were drawn anew every 200 ms, for 41 s of aged payments. Those figures are the CPU that each saved in the loop and the reading threads, on each of the three nodes. Under 2% is within the noise.

| Change | Why | By itself |
|---|---|---|
| A listing starts the disk on all its runs at once | Its thread slept for each | -1.2, 5.1, 3.5% |
| All runs' filter lines are read in one short loop | A search lay between two prefetches | 0.5, 4.3, 0.5% |
| A block index's starts are fetched together | A search waited for memory a dozen times | 0.9, 1.3, 0.4% |
| A scan borrows its rows from their blocks | Surveys of large ranges took about 9% of a node under postings | **-1.7, -0.7, -0.7%.** Backward listings still copy their rows. Forward scans, which it is for, were not timed alone. Their allocation and merging left the top of the profile |
| Clients' keys' filters count by the part of lookups that find nothing | One absent key in 17 made them count as much as ids', which were then folded to a third | Blocks read in vain for an id: 0.36 to 0.22 with about 15 million ids, and 0.15 to 0.12 with fewer. One run each |
| Filters get 10 shares of 32 at most, not 9 | By arithmetic their last megabyte saves more than the row cache's | 0.15 to 0.13 on the smaller folder, and nothing on top of the change above. The row cache halves then, and that cost was not measured |
| Tables are read with `O_NOATIME` | It took 0.3 to 0.4% of a node | Not timed |
| Three passes over ids in four end at their cut-off | See below | 5.3% of the nodes' CPU |

Four runs of postings on the smaller folder, with neither change to filters, each alone, and both, gave 30,200, 30,200, 38,200 and 33,600. Merges come and go, and hide the difference.
Restarting one aged folder for each switch on a crowded machine told us nothing: the same switches gave 18,600 and 57,200 reads a second.

## Expiry

Earlier runs compared the minutes before and after ids begin to expire. That hid the cost, since the leader makes its passes in both. The control is a cluster whose ids last for a day.
Against that, the cost was in the reading threads: **each id was read sixteen times in its life.** But one cut-off ends all of a range's expired ids, so the rest of the pass can find only ids that a restore has left undated.

| Nodes' µs for a posting, in four parts of 30 s once ids expire; one run, side by side | | Added |
|---|---|---|
| The control | 143, 136, 148, 139 | |
| Every pass runs to its end | 149, 159, 151, 161 | 9.5%, and 9.1% on another machine |
| **Every fourth does** | 140, 151, 139, 157 | **3.7%** |

A restored id may now wait three more passes for its date, and is kept that much longer: 13.5 hours by default. A leader's first pass is whole, so elections cannot put that off for ever.
A flag for undated ids would end the passes altogether. Splits, merges, images and rebuilds would each have to carry it, so it was not built.

## What bounds the missed targets

| Target | Five cores allow, µs | It takes | Where |
|---|---|---|---|
| 47,000 payments | 106 | 109, with the cores 10% idle | Router 19. Loops 49, readers 20 and merges 13, against 37, 1 and 3 when fresh. Log and checkpoints 8 |
| 30,000 postings | 167 | 183, with 10% idle | Loops 89, readers 42, merges 32 |
| 40,000 cold operations within 10 ms | 125 | About that, so queues form | Readers 69, loops 36, router 19 |

All three are bound by CPU, not by the disk. No function takes 3% of a node in the tenth minute. The router's 19 µs fill one core at 52,000, which is about the best minute's rate.
A cold lookup takes a reading thread about 35 µs. Nearly three fifths of that is in the kernel: it starts the virtual disk, fills and reclaims the page cache, and sleeps.

These were weighed, and not built. Their gains are arithmetic.

| Option | Gain | Why not |
|---|---|---|
| Direct reads through `io_uring`, a turn's at once | Perhaps a third of a cold lookup. **It is the next step** | It needs unsafe code or a new runtime, and a cache of blocks in place of the kernel's |
| A filter for tags and small rows, apart from the records' | A tenth of a posting | It is a new format, and gains nothing once holds ask for absent records |
| Fewer runs | 0.25 µs a run for each copy of a posting | One more merge of each row costs 1.7 |
| More bits for each id in small runs | 0.5% | Too little |
| Caching an absent id from the reader to the loop | 1% | Too little |
