# The hot path, rebuilt once

> **The data path.** The budget, what each step gained, and what is left.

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

## The targets, at the end

These come from [the manual's runs](../measurements/past-performance.md#speed) of the release builds, which include the later work on reads and the router. The targets ask for trials of 30 s, and these took 8 s. Ratios are of medians unless each round's is given.

| Case | Target | Measured | Verdict |
|---|---|---|---|
| `realistic`, one by one, within 10 ms | 3 times 0.3.0 | 150,000 held in two rounds of three, as 100,000 did on 0.3.0. No higher rate was tried on 0.3.0, so the gain may be under 1.5 times | Missed |
| Plain values, one by one, within 10 ms | 0.65 of the skeleton | p99 was 10.0, 11.5 and 13.1 ms at 325,000. The skeleton's was 6.7, 5.2 and 33.8 at 500,000 | Missed |
| `realistic` at peak | 2.5 times durable Valkey | 1.6 times, and 1.8 for the tuned build. The release build serves 1.7 times what 0.3.0 does | Missed |
| Payments within 10 ms | 110,000, or twice 0.3.0 | 55,000 held in two rounds of three, and the peak is 92,000 | Missed |
| Peak with 1,200 ranges, over that with 64 | 0.9, with the rows above met | 0.96, 0.87 and 0.90 | The ratio is borderline, and the rows above are missed |
| With 15,000 ranges | 0.75 | 0.77, 0.64 and 0.64 | Missed |
| One key, within 10 ms | 100,000 reads and 20,000 writes a second, with under 1% of reads logged | That rate held in two rounds of three. Logged reads were not counted | Met in part |
| User time at peak | 5 µs | 6.6 to 10.5, against 12.3 to 18.5 for 0.3.0. The tuned build took 7.1 to 7.9, against 8.3 to 9.2 in its rounds | Missed |
| Thirty nodes, a lost node under load, a bystander's p99, allocations | | Not measured in these runs | Open |

On plain values the skeleton peaked at 1,007, 1,124 and 745 thousand in the same rounds, so the product reached 0.68, 0.79 and 0.84 of it.
Tuning gained a tenth here, where [its first trial](tuned-builds.md) gained a quarter with thin LTO and the earlier read path. We did not find out which of the two explains that.
A first attempt at the tuned build failed with "unsupported instrumentation profile format version", because an older `llvm-profdata` came first on `PATH`.
