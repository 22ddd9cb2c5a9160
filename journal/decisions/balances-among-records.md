# Balances among records

> **Storage.** A table keeps a dense copy of its small rows, and its filters are asked without a search. That cut a posting's reads of the disk by two thirds. **The target for postings is still missed.**

**Problem.** After [the first cures](an-aged-ledger.md), a posting to any of a million accounts still made ten read calls on nodes of 256 MiB. We had blamed the filters of its id.

## Where the reads came from

1. **The balance.** It sorts beside its account's records, so a block of 4 KiB holds about one. A million balances take 38 MB, but lie in gigabytes of blocks, and the row cache had about 10 MB left for them. So each copy read the disk for each posting, and 30,000 postings would take all the 90,000 reads a second that the disk has. **That is the store's shape, which the earlier page had cleared.**
2. **Folding.** Once filters passed their usual share, all were folded by two, since each fold cost "only" 4% of a read. A small run's fold frees next to nothing, and a posting asks some twenty runs.
3. A cold read is two calls: one starts the disk, and one waits.

## Small rows

| Option | Verdict |
|---|---|
| A larger share for the row cache | A row there takes 56 bytes, so all of the caches' memory would barely do |
| A cache of rows in a file | It is empty after each start, and each write must keep it current |
| Small and large rows in separate runs | It doubles the runs that a listing merges, and a row that changes its size must hide its old self in the other kind |
| Large values in files of their own | Records' keys would still part the balances, and a listing of ten records would take ten reads |
| **A second copy of a section's small rows, in the same table** | **Chosen** |

Only the last was built. A section gets the copy if its values of up to 24 bytes come to at most a fifth of it. Only lookups read the copy, so scans, merges and salvage are as they were, and no table needs converting.
Those rows enter the filter under other bits of the same line, so the filter says which of the two to read. The copies have their own count of misses in the page cache, so the loop reads them itself while it hands other blocks to threads.

It costs about 8% more space in a young ledger, and less in an old one. A row that faulty memory alters between its two copies is not seen by a comparison, only by the second opinion on a read of it.

## Filters

A fold must now free an eighth of the usual share, ids' filters are folded after those of clients' keys, and a key that passes a folded filter must pass with its tag too.

Asking the filters took 11% of a node under writes. **Our first cure gained little.** It asked for all runs' lines before it looked at one, but the time only moved to the prefetch: reaching a filter went through a search of pieces, a search of sections and a lock, and the lock waited for each line.
So a table's filters are now shared out by hash, which needs no section, and each version keeps them side by side with no lock. Earlier releases' tables are asked in the old way until a merge rewrites them.

## Two smaller finds

- A listing in a reading thread searched up to 32,000 buffered rows one by one, if the loop had merged its sorted arrays since the job was given. That took 3% of a node. The job now keeps the arrays that it began with.
- A hold first asks whether its record is absent, which put the record into the row cache. Such records were, by arithmetic, half of all that entered it.

## Results

Four clusters ran side by side on one disk, with five cores each, **once**. Each took writes for 191 s, then payments, and then postings with 256 MiB. This was before the filters were shared out by hash.

| | Ids | Payments a second | Postings a second | KB read from the disk for each | Reading threads' µs | p99, ms |
|---|---|---|---|---|---|---|
| All switches off | 6.4 million | 34,000 | 19,000 | 4.3 | 66 | 84 |
| All but the small rows | 7.1 | 32,000 | 17,000 | 6.1 | 91 | 108 |
| All | 7.5 | 36,000 | 23,000 | 1.4 | 25 | 189 |

The faster variants had more data by then, so the table understates them.
We passed over the worse p99, which was probably the first sign of [the stalls in the full run](../measurements/aged-data-against-the-release.md).
