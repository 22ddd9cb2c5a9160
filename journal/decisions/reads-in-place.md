# Reads in place, from a cache of two visits

> **The data path.** A row cache of two visits, and a short path for plain reads. **Not met:** a read's budget.

**Problem.** Reads took 17% of all CPU on `realistic`, about 1.3 µs at each of two nodes against a budget of 0.35. [The first design](reads.md#the-nodes-loop) had cut their
instructions, and what was left was waiting. On these machines a load that misses the second-level cache takes over 200 ns, and a prefetched one 13. The row cache made three such
loads in turn (a hash table's control bytes, its slot, the row), and only the last was prefetched. Its rows were long-lived blocks among the allocator's short-lived ones.

**Method.** Rates are from `scripts/builds` on an idle machine, in alternating runs of 5 or 6 s, with thin LTO and frame pointers. Shares are of all the servers' samples in `perf`,
on a busy machine, one run each. Compare only within a table.

## What each change gained

| `realistic` at peak | Thousands a second | User µs |
|---|---|---|
| Before | 307, 331, 340 | 11.5, 10.9, 10.4 |
| The new cache alone | 355, 339, 379 | 10.2, 10.9, 9.5 |
| And the short path, the chain of writes and whole copies prefetched | 403, 443, 421 | 8.9, 8.0, 8.8 |

| Later, with every change here | Before | After |
|---|---|---|
| `realistic` at peak, thousands | 285, 335, 301 | 473, 452, 396 |
| Its user µs | 12.2, 10.4, 11.8 | 7.7, 8.3, 9.1 |
| Plain values on 1,200 ranges, thousands | 493, 565, 482 | 571, 665, 688 |
| `payments` at 45,000: reads' p99, ms | 7.7, 5.6, 6.1 | 5.5, 5.5, 6.5 |

15,000 ranges were not run, and prefetching values ahead was timed alone only in the small loop below.

| Change | Share before | After |
|---|---|---|
| The cache: finding and prefetching rows, for reads and writes | 6.3% | 5.0% |
| The short path, for keys with no write under way: all of reads | 15.1% | 14.3%, of which 5.9 for contended keys |
| The chain of a key's writes, and versions in the short path | 14.3% | 9.9% |
| A copy prefetched whole, at 1,200 ranges: its state | 3.6% | 3.1% |
| Prefetching into the first level: a batch's lookups | 3.9, 3.1 and 3.2% | 3.1, 2.6 and 2.6% |

The router's share fell between the first two profiles, so the short path's own gain is larger than its row shows. A read now makes 0.15 allocations in a router and two nodes.

## The cache

| Option | Verdict |
|---|---|
| A ring of rows, each write appended | Not built. `realistic` draws a new size for each write, so garbage would wrap the ring in seconds and evict rows that fit |
| Slabs by size, with CLOCK | Not built. A slab must be emptied before another size can have it, which needs a second kind of eviction |
| Boxed rows behind an index of lines | Not built. Rows would still scatter the allocator's free lists |
| **A queue of chunks whose holes are reused by size** | Chosen. Eviction drops a chunk and touches no slot. Only a row that is read in the oldest quarter is copied |

The index is allocated once, and a full line forgets its oldest key. A place is never used again once its chunk has gone, so a stale slot cannot point into bytes that a client wrote.
The price is a copy, where there was a reference count, for a command that takes the general path. So the cache alone left the allocator's share at 3.7%, which I had expected to fall.

**Why rows missed.** By the old weights the benchmark's million rows took 400 MiB, and a default node's cache has 383. Postings' records, which no one reads, took more. They now take
320, and 30 to 60 lookups in 200,000 missed. The old cache's misses were not counted, so this is arithmetic and not proof. A profile of the first version showed another cost: each deleted span of
kept entries made every cached row be checked against the list of deletions. That space is no longer cached.

## The short path

A `GET`, an `MGET` or a transaction of those is parsed to its keys, and a batch of up to 32 borrows its values in one call. The reply mirrors the request, so it is spelled by hand.
This is a second evaluation of those commands, which [the first design](reads.md#the-nodes-loop) refused, and it made the node 240 lines longer. It only ever answers or passes: every refusal is
still the general path's, and both take their guards and their versions' intervals from the same functions. Such reads have a budget of their own, since putting one off costs more than answering it.

**Wrong guess.** I left keys with a write under way to the general path, as the rare case. They then took as long as all the others. A follower knew only a key's newest write, and once there
were two it searched all the range's outcomes. It now notes which write each one overwrites, which costs nothing for a key that is written once.

**Prefetching.** A loop over random rows of these sizes, with a little work for each, took this many ns a row in three runs:

| All of a batch's lines at once | First lines, then the rest at once | First lines only | **First lines, then each value four rows ahead** |
|---|---|---|---|
| 137, 155, 133 | 137, 138, 137 | 147, 146, 152 | 99, 99, 99 |

Batches of 16 and of 128 were no different from 48. Nor was the level of cache in that loop, though it was in the node. Real loads in place of prefetches gained nothing in the node's profile.

## The budget

For one read at one node, of 1.2 keys, from the 9.9% above and 15.5 µs an operation on that machine. The last two changes to prefetching came after it.

| Stage | ns |
|---|---|
| Parsing | 60 |
| The index and the row | 350 |
| The copy's guards, and its writes under way | 130 |
| Copying and encoding | 130 |
| The follower's hash, averaged over both | 60 |
| The general path, and the rest | 120 |
| **In all** | **850** |

**The budget of 350 is missed,** and memory is the stage above it. With 1,200 ranges the copy's state costs as much again as the row. One small record for each range was weighed and not built: every
write would void it, and a node has about as many of those calls as reads. Ordering a copy's fields so that a read's lie together is the next thing to try.

## Postings and listings

On `payments`, working out postings takes 8% of all CPU and listings 13%. A new `ONCE` id costs a miss in each buffer's table and a filter in each run, 2% there and 1% on `realistic`. Neither was changed.
A short listing that could not finish on the loop went to threads that yield to all others, and now goes to those for lookups. On the busy machine, reads' p99 at peak went from 124 and 212 ms to 108 and 92. Below the peak, on an idle one, it made no clear difference.
