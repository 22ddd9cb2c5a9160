# An even hour, and memory within its setting

> **Storage.** Cold rows come from threads, memory goes back early, and deleted stretches are cut out.

**Problem.** An hour of mixed load on three aged nodes kept p99 within 10 ms in 5 minutes of 60, and the nodes could serve only 13,600 operations a second. Under
flat-out loading one reached 1,829 MiB of 1,440. We knew the cause of neither. [The last section](#an-hour-on-three-aged-nodes) has the method and 0.3.0's figures.

## Cold reads

A profile showed the event loops two thirds busy at the hour's rate. For each cold row, a loop asked every run's filter, often opened a file, since only 256 of some 900 were kept
open, and started the disk. It woke a thread, and afterwards did the lookup and unpacked the block again.

| At 10,000 a second, 30 to 40 s, one run each | A loop's share of a core | p50 and p99 of writes, ms |
|---|---|---|
| As it was | 45 to 70% | 18, 36 |
| Threads hand rows to the cache, files stay open, and the loop stops asking the kernel while most blocks are missing | 38 to 47% | 6.3, 15 |
| And it skips the filters too, and wakes one thread, which wakes the next | 27 to 38% | 7.2 to 9.2, and 18 to 29, in four runs |

The hosts' noise outweighs the last step in latency, so we kept it for its CPU. The second row and two of the last runs had links' pacing off, which made no difference that we could see.

A row that a thread has read may be stale by the time it is back. Every write since is still in the buffer unless a checkpoint has begun, so the loop looks there first, and after a
checkpoint it drops the row.

## What is left of the tail

We had blamed the store for latency that grew during the first hour. So this time we recorded two controls: the CPU time that the hosts withheld, and a bare one-byte request that crossed
the network twice, as a write does.

- The bare request's own p99 was over 10 ms in 36 of the 60 minutes, and never under 6.5. The writes' p99 rose and fell with it.
- The five worst minutes were those in which the clients' machine lost one to two of its four cores. One node's largest merge took 70% of a core in the minutes before, when p99 was 17 to 22 ms.
- With all three nodes on one machine and no network, p99 was within 8.4 ms in each of the 12 minutes when under a quarter of a core was withheld. All 11 misses had more than a third withheld.

So we have no machines on which this target can be shown. That is not proof that it would be met on others.

## Memory

| Cause | Remedy |
|---|---|
| Logs could take four times their eighth while a follower lagged. That 540 MiB would explain the 1,829, which we did not reproduce | The eighth now includes the overdraft. Older entries go to the store anyway |
| The allocator gave memory back only once a node was over its setting: 703 MiB of 672 | It does so within 48 MiB of it |
| At 128 MiB, a node with 65 MiB of live objects held 150 to 170. Most of the rest was freed, or in partly filled pages | The same, for small nodes too, and 80 MiB is set aside instead of 48 |
| 96 MiB was kept ready | 32 |

At 64 MiB, logs of 2 MiB still left peaks of 89 to 103, and a follower fell behind into snapshots in one run of two. So small nodes keep 8 MiB, and such a setting is not kept to.

## Checkpoints and merges beside clients

Three nodes and a router shared six cores of a noisy machine, under 80,000 realistic operations a second for 30 s.

| | CPU seconds of checkpoints; of merges | MB that merges wrote | p99 of writes, ms |
|---|---|---|---|
| As it was, three runs | 1.9 to 2.1; 3.7 to 3.9 | 936 | 36, 63, 83 |
| No compression in a small store, and rows fetched several at a time, with other work of the same day. Seven runs. **Kept** | 1.6 to 1.8; 3.5 to 4.0 | 943 | 26 to 38, and 73 in an eighth under the profiler |
| And up to 256 MiB of overwritten rows left for a minute (`d161e19`), four runs | 1.6; 2.0 to 2.2 | 550 to 594 | 78 to 207 |

Together they take 3% of the six cores, at about 4 ns for each byte written, with no function above a fifth of either. Merging less often saved a third of that and more than doubled the tail. We did not find out why.
We did not try the idle scheduling class: an unprivileged thread cannot leave it, so on a saturated machine no checkpoint would end.

## Keys deleted one by one

The store remembered where a listing had met only tombstones, so the first listing paid for the rest: 2.7 s. Now the merging thread makes that first crossing, and cuts the stretch out of the manifest as
`DELRANGE` would. That frees its tables without rewriting them, and outlasts a restart. A listing that comes the moment that a flat-out purge ends still overtakes it.

## An hour on three aged nodes

Each node had a machine, `--memory 1440MiB`, and about 1 GB left for the page cache. A fourth machine ran the rest. The nodes held 105 million keys
(30 GB, and 13 on disk), which had been overwritten flat out for 150 s. These ran together, 3,333 operations a second for each node:

```sh
load="countersign bench --dir bed --compressible --one-by-one --pipeline 64 --duration 3600s --interval 60s --start-at UNIX --json"
$load --keys 105000000 --loaded --distribution uniform --rate 8000 --connections 128
$load --workload appends --rate 1000 --connections 16
$load --workload postings --keys 10000000 --distribution uniform --rate 1000 --connections 16
```

| One run each, with the store of `149c8e9` | Target | Separate machines | One 8-core machine, 14 GB and 672 MiB a node, 25 minutes |
|---|---|---|---|
| Minutes with p99 within 10 ms | All | **Missed:** 0 of 60. The best had 10.8 ms, the median 17 and the worst 102 | **Missed:** 14 of 25. The best had 3.8 and the worst 15 |
| The same for a bare request over two round trips | | 24 of 60 | |
| p99 of reads and writes over the run, ms | | 39, 42 | 9.6, 10.7 |
| Errors and wrong answers | 0 | 0 in 36 million | 0 in 15 million |
| Peak memory, MiB | The setting | 1,068, 1,068, 1,027 | 672, **704**, 673, before nodes gave memory back early |
| p99 of writes just afterwards, ms, by thousands a second in all | | 27 at 3; 25 at 5; 20 at 7; 17 at 15; 16 at 20; 23 at 30; 36 at 40 | 7.9 at 7; 15 at 13; 17 at 16; 49 at 20; 75 at 30 |

**The tail follows the network and the CPU time that the hosts withhold**, [not the store's work](#what-is-left-of-the-tail). On separate machines no rate reliably kept within 10 ms:
1,000 a second in all had 9.7. They served all of 13,333 a second for each node. On one machine the nodes held 2,333 a second each within 10 ms, and 3,333 in every minute when its host left it its cores.
