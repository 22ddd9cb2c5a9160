# Data larger than memory: the allocator, and reads from the disk

> **Storage.** Memory that was not counted, and reads from the disk. **Later reversed in part.** [Short turns](short-turns.md) replaced its way of leaving the loop.

The way that cold reads leave the loop has since been replaced: see [short turns](short-turns.md).

## What was not counted

A node set to 128 MiB reached 139. Its caches, buffers and log add up to 56, so I looked at the allocator and not for a missing
weight. Mimalloc asks for huge pages, gives memory back only in whole ones, and waits seconds to do so. An earlier attempt had
turned huge pages off and saved nothing, because the allocator went on purging in units of 2 MiB.

| `scripts/large-data memory` | Seconds | Peak of each node, MiB |
|---|---|---|
| As it was | 60 | 107, 120, 110 |
| No huge pages, purging in 64 KiB after 100 ms | 180 | 98, 96, 95 |

Nodes of 512 MiB or more keep huge pages, and have the slack for them.

## Reads from the disk

Every earlier run had its tables in the page cache. With `--cold`, which evicts them five times a second, the event loops waited
for the disk one read at a time.

| 1.9 million keys, 30,000 operations a second, 12 s, one run each | p99, ms | Slowest, ms |
|---|---|---|
| Reads on the loop | 84 | 148 |
| Fetched by threads | 8 | 32 |

Making `get` asynchronous would have spread through every command, and each resumed read would have had to prove its leadership
and its row's freshness again. Instead a request is set aside before anything has seen it, which the protocol must already
tolerate as a slow network. The thread's answer is thrown away: it only warms the caches. So no new state can be stale.

Handing over costs more than a lookup in the page cache, so it must be switched on only when needed. Timing lookups would mistake
a wait for a core for a wait for the disk. The kernel's count of bytes read from disks cannot.

Before, a hung disk stopped the loop, and the node's ranges failed over. With threads it would have stayed healthy and answered
nothing cold, so after 200 ms the loop makes the read itself.
