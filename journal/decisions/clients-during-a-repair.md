# What clients wait for during a repair

> **Speed and scale.** Mostly for a core. No change that we tried kept their p99 within twice the usual, and each cost repair speed, so none is kept.

**Problem.** Clients' write p99 rose tenfold while ranges of 222 MB were copied. The targets are twice the usual, 100 MB/s into a node, and 5 ms of CPU for each MB.

## Trials

A shortened `scripts/cold-repair` ran on a quiet machine: five encrypting nodes, 14 ranges, nine copies to make, and 10,000 operations a second. **Each row is one run.** All include the scans that lend their rows. [A patch](clients-during-a-repair.patch) has the switches and scripts.
The rate is that of the one node which took four ranges, as every node would after a rack's loss.

| Cores for the cluster | Change | MB/s | Write p99 before, ms | p50 during | p99 during |
|---|---|---|---|---|---|
| 5 | None | 131 | 3.8 | 16.4 | 49 |
| 5 | The idle class for reading, installing and checkpoints, with an I/O priority | 117 | 3.2 | 11.6 | 43 |
| 5 | Pieces of 256 KiB, in place of these nodes' 512 | 102 | 3.5 | 12.5 | 35 |
| 5 | Both | 85 | 3.2 | 7.8 | 31 |
| 5 | Scans and checkpoints yield after each 128 KiB | 112 | 4.0 | 16.2 | 60 |
| 12 | None | 190 | 2.3 | 3.9 | 9.9 |
| 12 | Pieces of 256 KiB | 164 | 2.5 | 2.7 | 7.0 |

**The rate is met. The other two targets are missed.**

## What bounds them

**Cores.** Clients alone keep four of the five cores busy, and the first row's copying wants two more. With twelve cores the same build's p99 is a fifth. We had expected the idle class to settle who waits. Probably its threads starve on so full a machine, and its watcher then takes them out.

**The loop.** With cores to spare, a loop still encrypts, copies and hashes each piece, and puts its rows in the buffer: 1.2 ms for each MB at the two ends together. Smaller pieces shorten each such wait. Hashing on a reading thread was not built, and by the profile would remove about a quarter.

**CPU.** The script prints 4.5 ms for each MB on five cores, which flatters us, since crowded loops batch more and cost less. On twelve it is 9.6: reading threads 6.3, checkpoints 2.6 and loops 1.2. Two holders each read and unpack every row, and the receiver packs it again. No function had over 6% of the profile. Smaller pieces add 0.9 to 1.6 ms to the reading threads, since each starts a scan of every run.

## The choice

Nothing changes. Smaller pieces take three tenths off the p99 for a seventh to a fifth of the rate, and the rate decides how long ranges stay one failure from stopping. Over a long link they would cost more, since only two are on their way.

**A crowded machine misled us.** There the idle class seemed to take p99 from 81 ms to 33, and `nice` 19 to 45, but the p99 before the repair itself ranged from 5 to 30. `5afc9e75` ran only there: 56 MB/s, and a p99 of 33 from 16. [Its quiet figures](streamed-images.md#measured) are earlier ones.
