# The store under an aged ledger

> **Storage.** Filters stay in memory and fold when it is short, they hold tags too, and a tag's last rows are cached. **Not met:** the targets for aged payments and for postings.

**Problem.** With the page cache really limited, payments fell from 59,000 a second to 28,900 in ten minutes, and were still falling. Postings fell from 38,500 to 12,500 when memory was halved to 256 MiB.
Every earlier figure came from 8 s on a fresh cluster. `scripts/aged-data` repeats both.

In the tenth minute the nodes took 149 µs for an operation, against 48: 73 in their loops, 43 in reading threads and 26 in merges. A profile of a younger store had the lookup of filters in the shared cache at the top of the loop, above the filters themselves.

## What an operation must cost

Of the payments load, 47% are postings, 23% holds, 20% reads of a balance and 10% listings of an account's last ten records. Data lay in 11 to 22 runs, and ids in 5 to 15. The last column is arithmetic.

| Step | It took | The least |
|---|---|---|
| A new id, or a hold's absent record, on three copies | For each run, a locked lookup in the cache, and a read if the filter had left it | One line of memory for each run |
| A listing, on two copies | A block of every run: 2 to 4 for each operation of the mix | None for a busy account. For a quiet one, a block of the few runs that have it |
| A cold row in a reading thread | Up to three unpackings of its block | One |
| A new record's share of merges into the oldest run | Seven writes | Three, with the same bound on runs |

We judged that none of that follows from the tree's shape, so the shape stays, and no table has to be rewritten.

## Filters

| Option | Verdict |
|---|---|
| Let the cache of filters take the rows' room | It only moves the cliff. Ids are random, so with half the filters in memory, half the lookups read the disk |
| Fewer bits for each key in large runs | It is fixed when a table is written, so it does nothing for a node that restarts with less memory |
| A denser kind of filter | It saves a quarter, for a new format |
| **Hold them with their tables, and fold them** | **Chosen** |

Only the last was built. A key's bits all lie in one line, so neighbouring lines can be joined by `OR`, with no keys and no new format. At a half, a third and a quarter of its size, a filter passes about 4%, 14% and 30% of absent keys.
A cache of that size would miss 50%, 67% and 75%. Every run is asked, so the largest are folded first. The oldest run of clients' keys loses its filters altogether, unless clients ask for absent keys, as holds do.

A table of clients' keys also adds each tag to its filter, so a listing opens only the runs that have the tag. Earlier tables are opened as before, until a merge rewrites them.

One thing is lost. A sector that goes bad under a filter which is already in memory is no longer met by lookups, only after the next start.

## Tails

A prototype kept each listed tag's last *keys* in a map with no eviction, and looked each up in the row cache. It gave 1.24 times the peak on fresh data.
A tail is now one row of that cache, with the values in it. So it is evicted and bounded with the rest, a listing is one lookup, and no tail can be half there. A write that falls within a tail copies it, up to 16 KiB.
The load's records have random names, so few writes do. **Records that are named by time would change the tail at every write, and that was not measured.** Forward listings have no tails.

A cold store lists on other threads, so those hand their rows back, and the loop lays the buffer's newer writes over them. Any deleted span of clients' keys voids all tails.

## Merges

Everything was merged once the newer runs weighed a sixth of the oldest, since any newer byte might replace an old one. A ledger's records replace nothing. That bound now holds only when samples of all runs show an eighth to be dead, and otherwise it is a half.

The manifest is still rewritten at each step. It now lists two keys for a whole table, not four. A log of changes would make it negligible, and was not built.

## Results

[A patch](an-aged-ledger.patch) has a switch for each change.

A first pair ran side by side on a crowded machine, on three cores each, with 192 MiB. The data still fitted in the page cache, and the rates mean little.

| Nodes' µs for a payment, one run each | First 8 s | After 130 s | Of those: loops, merges | Loops' reads of blocks |
|---|---|---|---|---|
| Before | 88 | 141 | 100, 25 | 1.63 |
| All of the above, with an hour's other changes | 86 | 104 | 73, 16 | 0.68 |

There, the filters' own misses in memory were the largest item in the loop. Asking for all runs' lines at once is the next step, and was not tried.

### The full set-up

**One run each, side by side, not in turns.** Five clusters shared one disk on a quiet 32-core machine, with five cores each. The builds had thin LTO. The new one encrypts and has all the round's other changes, and `5afc9e75` does neither.

| | `5afc9e75` | Now | Target |
|---|---|---|---|
| Payments, thousands a second: first 8 s, and minutes 1, 5 and 10 | 47.0, 47.1, 33.7, 27.1 | 46.3, 47.3, 37.7, 31.6 | 47 in minute 10 |
| Minute 10 against the first 8 s | 58% | **68%, and still falling** | 80%, and level |
| Write p99 in minute 10, ms | 217 | 146 | |
| Nodes' µs then: loops, readers, merges | 74, 54, 21 | 63, 38, 18 | |
| Read calls for an operation then | 3.4 | 1.9 | |
| Postings a second after 16.5 million ids, with 512, 256 and 128 MiB | Cut off by the run's time limit | 20,000, **12,300** and 4,200 | 30,000 with 256 |
| Operations within 10 ms on 20 times memory | Cut off | Cut off | 40,000 |

The small pair had promised far more, because its data never left the page cache. **Postings show no gain.** The figures of the problem, from another machine whose disk had less to do, were 38,500, 12,500 and 5,600, so a loss is not ruled out.
With 256 MiB a posting still made ten read calls over its three copies. So the guess that filters were the whole cause was wrong, or the cure is. Three suspects are untested: the million balances no longer fit in the row cache, which filters have made smaller; indexes have less room too; and an id that passes a folded filter reads an index and a block, and then again on the loop.
In payments each read call costs a reading thread about 40 µs, which no profile has explained.

**No change was measured by itself.** The runs with the switches were skipped for lack of time. The cold runs were given 210 s each, which was too little.

[A later page](balances-among-records.md) finds where the reads came from.
