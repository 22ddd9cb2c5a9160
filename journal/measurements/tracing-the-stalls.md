# Tracing the stalls on cold data

> **Speed and scale.** On a quiet machine writes' p99.9 is under 5 ms at the design's rate. Stalls of 300 to 450 ms came back only on a crowded one, where the loops had no core.

**Problem.** At 10,000 operations a second on cold data, `5afc9e75` had a write p99.9 of 20 to 291 ms, and four runs had stalls of 280 to 420 ms. Other programs shared that machine. The target is 10 ms, or the disk's own.

**Method.** `scripts/stalls --keys 6000000` loads three encrypted nodes of 512 MiB, each confined to 640 with its page cache. Trials begin at once, while merges still run, with 80% reads, and every answer is checked.
A separate process syncs one block every 2 ms, a real-time sleeper on each core notes when the host stands still, and every 10 ms the kernel says what each of the nodes' threads waits for. A stall is put down to what filled half of it.
The build is optimised, with thin LTO, from shortly after `dd21720a`. The machines are virtual, with 32 EPYC cores and ext4 without a journal.

## A quiet machine

The cluster had five cores. There was one trial of 45 s for each row.

| Keys | Writes' p50, p99, p99.9 and slowest, ms | The bare sync's | Stalls of 20 ms or more |
|---|---|---|---|
| Uniform | 1.1, 3.2, **4.2**, 6.7 | 0.3, 1.1, 2.1, 5.3 | None |
| Skewed | 1.1, 2.4, **4.6**, 31 | 0.3, 1.0, 1.5, 3.0 | One, which is not explained. The disk was free, and a loop waited 37% of it for a core |

## A crowded machine

Compilers and tests kept the load near 100 or above. The cluster could use twelve cores, and each trial took 60 s. Stalls are of 30 ms or more, and all times are in ms.

| Keys | Writes' p99.9 | The bare sync's | Stalls in which a loop had no core | The bare sync waited too | Others |
|---|---|---|---|---|---|
| Uniform | 249 | 36 | 533, up to 309 | 9, up to 160 | 0 |
| Skewed | 83 | 44 | 320, up to 172 | 11, up to 90 | 0 |
| Uniform | 268 | 28 | 479, up to 373 | 8, up to 221 | 6, up to 47 |
| Skewed | 309 | 50 | 595, up to 446 | 8, up to 285 | 4, up to 59 |
| Uniform | 295 | 46 | 501, up to 399 | 9, up to 125 | 5, up to 35 |

- In the longest stalls that we read, a loop waited for a core for about four fifths of the time, and the disk was mostly free.
- When the bare sync waited too, the nodes had made under a fifth of the disk's writes since the second before.
- In none of the stalls that were printed did a loop sleep on a lock, a page or the disk for a third of the time. Eight earlier trials on five cores agree, with a p99.9 of 39 to 126.

**Wrong guesses.** We had suspected syncs behind merges, the deletion of tables, and reclaim in the cgroup. A merge's discard showed in one stall, of 47 ms. We then suspected the loops' claims on cores, which are reviewed every 250 ms, but no loop held one in 450 looks.

Nothing in the product was changed.

**Not shown.** The earlier build was not traced, so that its stalls came from its neighbours is an inference. It also had [a wait for descriptors](../decisions/stalls-under-payments.md), and [freed tables whole](../decisions/merges-out-of-the-way.md).
Ninety quiet seconds cannot rule out a stall that comes every few minutes. These nodes held 1.7 GB each, and the earlier ones 11.5.
