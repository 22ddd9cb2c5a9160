# Prefetches that the processor drops

> **Speed and scale.** Our bursts of prefetches mostly did nothing. A node now asks for each copy a few calls ahead, in four steps.

**Problem.** With 1,200 ranges a write took twice as long in the nodes' loops as with 64. The hottest addresses were reads of plain fields of a `Replica`, such as its own seat.
But the node had just prefetched all 50 lines of that copy, with those of 31 others.

## The experiment

A small program visited random items of a large array, and did 200 to 280 ns of dependent work on each. It ran twice on a crowded AMD EPYC guest.

| ns an item | 16 lines | 48 lines |
|---|---|---|
| Always the same item | 197; 194 | 226; 280 |
| No prefetch | 1,134; 1,136 | 1,126; 1,715 |
| Prefetch 32 items, and then use them, as we did | 580; 562 | 808; 874 |
| The same into the second cache | 664; 674 | 1,486; 640 |
| The same by real reads | 275; 271 | 786; 611 |
| Prefetch the item three places on | **206; 204** | 1,466; 833 |
| That, and again one place on | 207; 207 | **647; 324** |

We infer that the processor keeps about twenty prefetches under way, and drops the others without waiting. We had no hardware counters to confirm that, and tried no other processor.

## What we chose

- **Copies** are fetched by `prefetch::rolling`: Raft's part four calls ahead, then the whole copy, then what it points to, and then what that points to. A promise or a sync fetches only Raft's part. Syncs, flushes and ticks had no prefetch at all.
- **Applying** does the same for each entry's outcome, effects and values.
- **Cached rows** of a batch are fetched by real reads. Safe Rust cannot read a struct's bytes so, which ruled that out for copies.

Without the first, a write takes 5 to 11% more CPU in the nodes' loops with 64 ranges, and 25% more with 1,200. Without the second it takes 3 to 8% more. The third showed no gain for writes, and we did not time reads.
[Those figures](../measurements/switches-drawn-by-the-clock.md) are against no prefetch, and not against the old bursts, which gave a part of the same. The steps cost about 5,000 instructions a write.

## What failed

- **Skipping the copy itself on a node with at most 128.** We took those to stay in the cache. They do not, since each write also moves about 3 KB through it, and skipping was up to 2% slower.
- **Putting a copy's cold fields apart** was not built. By our reading of its layout, only about 500 of its 3,416 bytes are untouched by a write.
