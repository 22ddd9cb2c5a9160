# Every command, beside the last release

> **Speed and scale.** Most commands take what they took in `5afc9e75`, or up to twice that. Nothing stood out enough to mend.

`scripts/commands` ran once for each build, for 1 s a case, on three nodes with 500,000 keys in memory. Each cluster and its clients had eight cores of a crowded machine, so a factor of two can be noise. No request failed. These are medians in ms, and include the time that Python takes to read the reply.

| | `5afc9e75` | Now |
|---|---|---|
| One small read | 0.1 to 0.3 | 0.2 to 0.3 |
| One small write | 0.5 to 1.1 | 0.7 to 1.2 |
| `GET` of 1 MiB | 10 | 12 |
| Writes of 1 MiB | 13 to 123 | 24 to 136 |
| `MGET`, `MSET` and `ATOMIC` of 5,000 small keys | 7, 17, 32 | 12, 31, 46 |
| `MGET`, `RANGE` and `MSET` of 5,000 of 1,500 B | 61, 168, 163 | 93, 138, 174 to 206 |
| `WATCH` of 1,000 keys | 0.7 | 3.1 |
| `DEL` of four tags | 0.6 | 2.4 |
| `MGET`, `EXISTS` and `DEL` of 50,000 tags | 126, 197, 386 | 108, 201, 557 |
| `ATOMIC` across 2, 100 and 1,000 tags | | 2, 5, 30 |
| `MGET` across as many | | 0.2, 0.4, 2.5 |
| `SCAN` and `RANGE` of 10,000 | 11, 35 | 12, 38 |
| `DBSIZE` | 814 | 724 |
| 1,000 pipelined `GET`s of 1 MiB | 9,182 | 4,962 |
| `status`, `alerts`, `health`, `audit` and `locate` | 13 to 37 | 12 to 32 |

A `DEL` of a few tags is now a transaction, and so takes two writes in a row. We did not trace `WATCH`.
Writes of 1 MiB probably vary so much because a router [makes them rest](../decisions/large-requests.md) for up to 100 ms once one has taken over 10 ms beside small requests.
The worst for a bystander is still a write of 7 MiB, which raises its writes' p99 to 70 to 130 ms, against 40 to 85.

## The embedded client, and backups

These had one run on an idle 32-vCPU AMD guest, with three nodes on one disk. The release was not timed.

| The example `throughput`, for 2 s | A second | Median and p99, ms |
|---|---|---|
| 256 B, one call at a time | 3,200 | 0.2, 1.1 |
| 256 B, 1,024 in flight | 377,000 | 2.6, 4.6 |
| 1 MiB, one at a time | 260 | 2.3, 13 |
| 1 MiB, 16 in flight | 460 | 32, 111 |

A backup of a million keys, or 313 MiB, took 3.4 s. `backup verify` took 3.6 s, which is slow for only reading it, and is the first thing to profile. The client's other calls, and `restore`, were not timed.
