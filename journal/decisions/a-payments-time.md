# Where a payment's time goes

> **Speed and scale.** At 20,000 transfers a second, all six nodes' loops are about 95% busy, and a payment waits for ten of their turns. Neither other gaps nor touching memory sooner helped. The goal of 10 ms is still missed.

## The problem

Through one bank at 20,000 a second, p99 should be within 10 ms. It was [30 at best](../measurements/transfers-again.md).

Six nodes and a router ran on twelve cores of a quiet 32-vCPU guest, built with `--profile counted`, with data on its disk. 1,024 connections paid one by one, from a million customers drawn evenly. A trial took 33 s on a fresh cluster, and every balance was read back. The p50 was 12.9; 7.4; 10.0 ms, and p99 was 34.6; 21.9; 25.5.

## What a payment waits for

| Part | How many in a row | What we found |
|---|---|---|
| Rounds of replication | 2: `Lock` and `Decide` | By reading. `Finish` and `Forget` come after the reply, but use the same loops |
| Syncs | 2, since [followers sync beside the leader](early-entries.md) | `fdatasync` took 0.20 to 0.25 ms at the median, and 1.3 to 3.9 at p99 |
| Turns of the router | 3 | By reading. `Decide` leaves in the turn in which the lock is granted |
| Timers | None but the gaps below | By reading |
| Others' locks | Hardly any | The bank is never locked. Some 300 of a million customers are at any time, by estimate |
| **Turns of nodes' loops** | [5 or 6 in each round](a-leaner-write.md#a-second-look-which-gained-nothing) | **Each loop ran for 30 to 33 s in a trial,** and waited under 0.5 s for a core |

Those run times include the start, half a second of warm-up, and reading back. They come to about 280 µs of the loops for each payment, where six loops have 300. The cluster keeps up only because longer turns share more of their packets and batches. So turns grow until it does, and the median takes the cost as much as the tail.

That near to the limit, latency also wanders. The p99 of single seconds ran from 9 to 50 ms, with no trend. We did not find what moves it. Short trials of this load say little.

## Option: other gaps

Turns and syncs start [a gap apart](gathering.md). [A patch](a-payments-time-gaps.patch) against `d1de75ed` let the clock choose another setting each second, from the tenth second or so on. Cells give p99 in ms for six trials. The last three also had the next option.

| Setting | p99 | Range of p50 |
|---|---|---|
| As it is | 38; 12; 17; 19; 35; 23 | 6.5 to 13.1 |
| No gap between syncs | 36; 15; 37; 22; 27; 30 | 7.0 to 15.0 |
| No gap between turns | 32; 20; 18; 17; 24; 12 | 6.3 to 13.1 |
| Neither | 35; 22; 22; 27; 19; 25 | 6.6 to 15.3 |
| Twice the gap between turns | 35; 21; 28; 26; 26; 19 | 8.6 to 14.3 |

None is better beyond the noise. A loop that is always busy seldom sleeps for its gap.

## Option: touch memory sooner

On a crowded guest, many of the longest turns had 7 to 8 ms in the kernel, clearing one huge page. [A thread touches the next free 32 MiB](pauses.md) to prevent that. But mimalloc keeps blocks of each size in pieces of their own, and a piece that was begun before that thread came to it is never free again. The loop then meets its 16 huge pages one by one.

[The patch](a-payments-time.patch) also touches 32 MiB of blocks of each size whenever the node has grown.

| | Without | With |
|---|---|---|
| Huge pages first used by the nodes' and router's main threads, in one run of 20 s at 5,000 a second on the crowded guest | 161 | 45 |
| Of those, after the first 2 s | 81 | 11 |
| p99 in the first 5 s, on the quiet guest, in turns | 29.3; 27.8; 19.7 | 21.0; 25.3; 17.0 |
| In the next 5 s | 28.2; 16.6; 25.2 | 18.6; 24.8; 29.7 |
| In all 33 s | 34.6; 21.9; 25.5 | 21.9; 27.1; 24.7 |
| A node's mean resident MiB at the end | 366; 353; 365 | 410; 398; 382 |

Touching those sizes only once, when the node became busy, took the count from 125 to 72. Other threads begin a new piece just while this one holds the ready piece.

## The choice

Nothing was changed. The second option removes most of those stalls, but gains no more than the noise here, and takes some 35 MiB. It may be worth trying at lower rates, where such a stall would be most of the tail.

Only less work for each loop will meet the goal. That means more nodes, or fewer entries and rows for a payment. Steps of several tags could share an entry, or a tag's locks [one row](hashed-locks.md). Both need a new format, and neither was tried.

## Wrong guesses

- I took the tail for stalls, and the huge pages for those. They were plain to see on the crowded guest. On the quiet one they stood out in one trace of three.
- I expected a fresh cluster to be slower than one that had run for half a minute. It is not.
- I expected 128 connections to be much slower than 1,024, since each one's payments wait for each other at the bank's tag. Their p99 was 29.2; 22.3; 17.8 ms, in 5 s after the trials above.
