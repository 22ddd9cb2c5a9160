# The hot path, rebuilt once

0.3.0 was five times slower than a skeleton of its own protocol. One thread of the router was saturated, a quarter of the reads went through the log, and a write took 94,000 instructions.
The plan was identical router threads, a command encoded once, frames read in place, and a batch as the unit of work. **It gained far less time than instructions, and every target is still missed.**

## The budget

`scripts/costs` counts a router and three nodes together. It came to rest after loading half way, so the first and the last figure for a read are not quite comparable.

| Instructions | Before | Budget | Reached | See |
|---|---|---|---|---|
| A read | 22,000 | 6,000 | 13,600 | [Reads](reads.md), [the request table](request-table.md), [threads](identical-threads.md) |
| A `SET` | 94,000 | 28,500 | 55,800 | [Writes](the-path-of-a-write.md), [links](links-and-the-log.md), [the store](a-lighter-store.md) |
| Of that, in the nodes | | 17,000 | 40,000 | |

## What each step gained

`scripts/builds` ran each build in turns on an idle 32-core machine, with three nodes and a router on six cores. Builds had thin LTO, and trials took 4 or 5 s, which is short. Compare only within a table.

| `realistic` at peak | Thousands a second | Median µs, user + kernel |
|---|---|---|
| 0.3.0 | 319, 282, 278 | 12.9 + 3.2 |
| `b4f6c53`: the fixes for wrong answers and stalls | 268, 261, 280 | 13.4 + 3.6 |
| `a2d06c0`: no pinning | 243, 247, 230 | 15.1 + 3.4 |
| `5744c2a`: identical router threads | 221, 271, 241 | 15.0 + 3.8 |
| `965208f`: reads out of the log, sealed entries, the new buffer, gathering | 272, 291, 315 | 12.7 + 3.9 |
| `a68b279`: one acknowledgment, and the short loop for reads | 338, 314, 346 | 10.4 + 3.8 |

| `4c7f4bb` | `realistic` at peak | Write p99 in ms, at 200,000 one by one |
|---|---|---|
| Three router threads | 326, 264, 319 | 24, 49, 31 |
| Two | 312, 293, 318 | 16, 23, 20 |
| Three, with jemalloc | 320, 261, 307 | |

That build peaked at 547, 465 and 551 thousand on plain values. On an earlier host, in 8 s trials, 0.3.0 peaked at 312, 396 and 382 thousand there, and the skeleton at 1,036, 1,032 and 1,062.
The skeleton held 550,000 one by one with a p99 of 6.1, 7.5 and 7.9 ms. Pinning came back after these runs, and the last build was not timed.

## Wrong guesses

- **That instructions stand for time.** They fell by two fifths, and user time by a fifth. The largest items in the profile are now prefetching rows, copying and the allocator, which all wait for memory.
- **That the allocator was at fault.** It has 6% of the samples, but jemalloc gained nothing.
- **That pinning no longer paid.** Deleting it cost a tenth.
- **That the router's one thread was the limit.** More threads gained nothing alone. At peak only 4.8 of the six cores are busy, probably because replies leave in order and a hot tag has one command in flight.

## What is still above the skeleton

The skeleton spends 1.6 µs in user space and 2.1 in the kernel. This path spends about 10 and 4 at peak, and 14 and 10 at 200,000 one by one. The nodes' loops have half of the samples, and the router a third.
Each range still has its own record in the log, and its own notices of commits. Only one design of that stage has been tried.
