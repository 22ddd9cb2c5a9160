# The stalls under `realistic`

> **Speed and scale.** Four in five long turns were a loop's first use of a huge page. Another thread now comes first for every size of block, in routers too.

## The trace

Three nodes and a router ran on six cores of a crowded AMD guest, with data in memory, at 110,000 `realistic` requests a second. `perf` recorded each call of `epoll_wait`, each switch of threads and a sample each millisecond, for 9.5 s. So each long turn shows what it ran or waited for.

| The 29 turns of over 7 ms | |
|---|---|
| Clearing a huge page, for 7 to 17 ms | 23, of which 3 were the router's |
| Ordinary work, within 60 ms after one of those | 5 |
| Waiting for a core | 1 |

No loop waited for a lock or a disk. The guest gives free memory back to its host, which must then find 512 small pages for each huge one. The stalls came in bursts, since a backlog needs new memory, whose first use lengthens the backlog.

[A thread touched the next free 32 MiB](pauses.md) already. But the allocator keeps blocks of each size in pieces of their own, and a piece that was begun is no longer free. [An earlier patch](a-payments-time.md#option-touch-memory-sooner) acted only when the process had grown, which is after the loop has met the page.

## Options

| | |
|---|---|
| No huge pages | The peak fell from 142 and 134 thousand a second to 125 and 116 |
| Have the kernel fill the allocator's whole range | Not built. It needs `unsafe`, and would take back what was given up on purpose |
| **Every 50 ms, take and touch 8 MiB of blocks of each of four sizes** | Chosen. A busy process holds up to 32 MiB more. A node stops 96 MiB short of where it gives memory back |

## What is not shown

The one comparison of p99 [was spoiled by its host](threads-by-load.md#measurements). And on a quiet guest [such pages stood out in only one trace of three](a-payments-time.md), so they may not be all of the stalls.
