# Checking the last fixes of format 7

> **Checking.** Records of 2.6 million requests under faults showed no loss or wrong answer. But every tester who attacked a fix found a bug, and many of those bugs came from the fixes.

All testers were models that wrote none of the code. After `8d086de6`, the product changed only in two conditions, for [an emptied disk](../bugs/replication/emptied-disk-beside-slow-voter.md) and for [a panic](../bugs/replication/opening-trimmed-before-it-is-passed.md). Those met no tester.

## Records against the promises

| | `b94b7014` | `8d086de6` |
|---|---|---|
| Runs | 17 | 12 |
| Requests | 1,526,606 | 1,034,639 |
| Faults and drills | 748 | 581 |
| Repeats under `ONCE` | 57,842 | 39,419 |
| Records of the feed | 505,354 | 346,485 |
| Snapshots | 500 | 329 |
| Backups restored and compared | 59 | 44 |
| Standbys promoted and compared | 4 | 6 |
| Balances that the checker could not place | 14 | 15 |

Two checkers that share no code read them, and each caught the errors that were planted for it. Two runs on the first build lost two disks. One then waited for a vouch, so three ranges were not read back, and the other reported a gap in the feed.
No record covered scale, disputes, stock or embedded clients, overload, S3, encryption, rotations of keys, or limits on time. The machine's load reached 360.

The changelog's upgrade from format 6 was followed once on each build, without the systemd units. On the second, all 5,061 keys and 3,824 ids read back, from the cluster and from a new standby.

## Long runs

| Run | Build | Result |
|---|---|---|
| The scripts of fixed bugs that CI leaves out | `b94b7014` | 284 of 288 held. Three large clusters did not start in time on the crowded machine, and one drill lost its lead before it began. Those four held when run again on a quieter one |
| Soak, 5 minutes | `8d086de6` | Passed: 10 million operations and 52 faults |
| 1,600 new seeds in 16 modes | `1af0c846` | 9 failed, none with a loss or wrong answer. Seven are [traced](../bugs/replication/rescuers-take-turns.md). In `outages` 1050098 two of five voters did not catch up under load. In `promises` 1000080 the checker compared locks while the followers were an entry behind |
| 3,125 new seeds: `promises` with and without the feed, `liar`, `forks` and `partings` | `b94b7014` | 4 gave a false `forked-range`. `8d086de6` mends that in the two that were run again, but 2000138 then waits for a vouch |
| 300 new seeds of `outages` | `8d086de6` | 2 failed, and are [open](../bugs/replication/crash-in-a-move-beside-a-failed-voter.md) |

## Promises that are weaker than in format 6

Most are the price of safety. Those marked * only say what the code already did, and are no fixes.

- **Failover.** Going on without a peer needs approvers, and all three if one is away. Writes then wait for a sync and a round trip. Two lost disks need a vouch, and so does a lost disk just after a leader's crash. A cut link can stop ranges beside a second cut.
- **Clients.** Late reads of go-redis, redis-py and valkey-py can be refused. After an `UNKNOWN` across tags, the connection's writes to those tags are refused until it is settled. A stop can take 330 s, and refuse a slow write. A cursor serves only its own user. A large delete across tags can get `DISKFULL`.
- **Snapshots.** They can take 30 s more, and pause writes for up to 3.7 s in large clusters.
- **The feed.** It has more causes of gaps, and more times are refused. `--after` needs running feeders. An upgrade needs a new backup and new standbys.
- **Records.** Alerts are kept until about 1,000 newer ones*. Refusals in a flood are counted and not logged*. The use of the oldest of over 8,192 replaced keys is not reported. A write's lines from the ninth on lack `address`.
- **Limits.** Serializability holds within the stated limits*. A lost site's repair needs operators*. Disks need twice the data at full load*.

## What the testers of fixes found

| Fixes | Bugs | Caused by the fixes | Outcome |
|---|---|---|---|
| Failover and vouches | 2 | 1 | Both are open. One is the price of a closed loss |
| Late replies, stops, certificates and the access log | 8 | 5 | Six are fixed |
| Promotion past damage, and `roll --resume` | 5 | 5 | Both fixes were undone |
| The mends of those replies, and a standby's ids | 3 | 2 | One mend was undone, one bug is fixed, and one is open |
| Restarts beside a liar or a lost disk | 1 | 1 | Fixed |

A fix that had passed its own test and script was thus no evidence of much. The cheapest sound step was often to undo it.
