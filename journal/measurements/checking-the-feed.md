# Checking the feed, restores to a moment and the standby

> **Checking.** Under faults, the feed, restores and promoted standbys matched what clients were told. Reading the code found a promotion that tears transactions, one that damage blocks, and a leak of `ONCE` ids.

A model that wrote none of this code listed the promises of [the manual](../../docs/operate/feed.md), tried them on real processes, and read the code.
The programs were optimised builds of `4d64d00f` and, with the standby, `c4c5d1e0`. They ran on one crowded machine, with the archive in a folder. Only the scripts of the three bugs are kept.

## What it found

Each shows on `c4c5d1e0`, and has a script in `tests/bugs` whose control holds.

| Script | What happens | Cause |
|---|---|---|
| `promotion-tears-transactions` | The follower dies within a beat, and the promotion reads an archive that ends just before it. That exits 0, and 210 of 300 transactions have one of their two keys | A range takes a beat's values before its stage changes, so nothing shows that it has begun |
| `damaged-beat-blocks-promotion` | One piece is missing near the archive's end. Every promotion fails and names no way on, and `standby follow` then exits 0 at once | A promotion may end at a gap, but not at damage. It has displaced all followers by then |
| `feed-shows-others-ids` | A user who may read only `{bob}` is shown the `ONCE` id of a write to `{alice}` from the same `MULTI` | A record's keys are filtered by the user's rights, and its ids are not |

The manual says that a restore "may lack the last second". Beside failing feeders two lacked 3.6 and 5.3 s. That is within the 10 s at which it refuses, and it printed its true end.

## Under faults

Eight clients recorded what they sent and were told: `ONCE ATOMIC` payments across tags with `ADJUST` and `ADD`, `MULTI` with reads, pipelines of `SET` to one key, `MSET`, `DEL`, `DELRANGE`, binary keys, and values of up to 300 KB.
redis-py followed the feed with `XREAD`. There were five nodes, two routers and one to three feeders.

| Commit | Seconds | Requests | Records | Faults and changes | With a standby |
|---|---|---|---|---|---|
| `4d64d00f` | 50 | 19,710 | 19,309 | 18 | No |
| `c4c5d1e0` | 50 | 24,422 | 23,938 | 28 | Yes |
| `c4c5d1e0` | 60 | 31,302 | 30,545 | 32 | No |
| `c4c5d1e0` | 70 | 32,180 | 31,574 | 29 | No |
| `c4c5d1e0` | 120 | 49,696 | 48,514 | 51 | Yes |

Processes were killed and paused, and ranges were split, moved and allowed to merge. Among the faults were 17 cuts of links, 9 empty disks, 3 old disks, 9 rival first feeders, 8 kills of all nodes and feeders at once, and 10 kills of the follower.

| Promise | Result |
|---|---|
| Each acknowledged write appears once and whole, and no refused one | Held, with no gap. 152,788 requests were acknowledged, and 92 had no known outcome |
| The writes could have run in the feed's order | Replaying it gave every value that `SET ... GET` and `MULTI` had read, and the cluster's final data. Each key's writes kept the order of time and of pipelines |
| A mark follows all that was acknowledged before its time | Held for 315 marks. The books balanced after every payment |
| A restore ends at a beat, with nothing that was sent later | 10 restores equalled the feed up to their beats |
| A promoted standby has all that was archived | Both equalled the first cluster |
| A resent payment gets its first reply, and changes nothing | Held for 7,200 resends |

A `DELRANGE` was checked only by the data that it left. To test the checker, one record was dropped, one repeated and two swapped, and it reported each.

## Staged cases that held

| Commit | Case |
|---|---|
| `4d64d00f` | 9,114 random commands, with empty and 4 KiB keys, deltas that overflow, and several steps on one key; also 1,000 tags or 7 MiB in one command. The feed explained 1,000 reads of all their keys. After a restore, 1,784 `ONCE` ids gave their first replies, refusals too |
| `4d64d00f` | 20 backups among contended `ADD`s and `MSET`s were each restored `--under` a prefix to the same data. Ten restores were killed, six of them early enough to need `--resume`. The new cluster's own feed gave its data |
| `4d64d00f` | `FEEDGONE` was reported after the feed was off, with and without a restart, after `--keep` passed, after another archive took the records, and after the archive was rolled back or emptied |
| `4d64d00f` | Four users were shown no write to a key beyond their rights. A removed user's waiting `XREAD` was refused |
| `4d64d00f` | A restore refused five bad times, and nine objects that were cut short, altered or missing. The damage left the cluster empty, and failed `feed verify` |
| `c4c5d1e0` | `XREAD` stopped with `FEEDUNREADABLE` at four kinds of damage. It said `FEEDGONE` after a prune, and after a rebuild that lost a write |
| `c4c5d1e0` | A whole cluster was killed under payments, twice. One standby of 600 ranges had seven promotions killed, and the other three run at once. The books balanced, and resending all 14,518 payments gave the exact balances |
| `c4c5d1e0` | A standby refused clients, backups, and a `--resume` as a plain restore. A follower that was paused across the promotion changed nothing |

## Not checked

S3, encryption, TLS, lying nodes, clocks that differ, full disks, the loss of unsynced writes, five copies, `draft vouch`, `restore --share`, incremental backups, a spare with its own key, and a standby that meets a gap.
Nor were the speed targets, the lag in `health` and the console, or an `--after` that has to wait. No run confirmed that a merge took place. Later changes of the feeder were not run.
