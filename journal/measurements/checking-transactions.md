# Trying to make or lose money with transactions

> **Checking.** A tester who wrote none of it found no loss and no wrong answer on real clusters, and one sentence of the manual that promised too much.

## The method

Each cluster was `countersign dev` with six nodes and three routers, and the client was redis-py 8.2.1 with its resends off. All but the first three clusters kept their data in memory-backed files, so this says nothing about syncs.

Thirty-two clients recorded every request and reply. They paid with `ADJUST`, `ADD` and `WATCH`, singly and in pipelines, and sent some ids through three routers at once. Balances were small, so about a quarter of the payments met a floor.

Every payment also adds 1 to the low 24 bits of each balance. So each reply names a version of its keys, and the checker can build the order of all commands without a search.

| Promise | Check |
|---|---|
| No money is made or lost | Every `MGET` or snapshot of a whole group has the same sum. Each final balance equals the payments that have records |
| All or nothing | An acknowledged payment has all its records, a refused one none, and an unknown one either |
| `ONCE` applies once, and `WATCH` loses no update | No version is written twice. Repeats get the same reply |
| Floors are exact | No balance is negative. A refusal names a balance that was too low, and fits the order |
| One order, in real time and in each pipeline | The versions form no cycle, and no command follows one that began after its reply. `ADD` gives no version, so there it bounds their count |
| Writes fail behind a failure | None succeeds behind a `TRYAGAINLATER` on its tag, in one pipeline. This check was added after the first three runs |

The checker caught all five errors that we planted in a record: a lost record, a refused payment that was made, a double payment, a stale read and a torn one.

## What ran

The early build is `9ed58b42`. The middle one adds shared `Decide` entries and locks that are stored late. The final one is `a0a1dd46`.

| Build | Run | Commands | Faults | Wrong |
|---|---|---|---|---|
| Early | Seven records, 725 s | 200,941 | Routers killed 88 times and paused 93, nodes 11 and 13, approvers killed twice, everything paused 3 times. Over 50 splits, 860 moves and 19 merges | 0 |
| Early | Random pipelines against a model, with odd keys, overflows, write-once keys, and hot keys that join clients' commands | 17,605 | None | 0 |
| Early | `MGET` of three new keys while they are written | 3,831 | Nodes stalled for 5 to 60 ms | 0 |
| Middle | One record, 20 s | 37,823 | Routers killed 7 times and paused once | 0 |
| Middle | The model | 38,414 | None | 0 |
| Final | Two records, 140 s. One has 785 accounts, and payments among 60 | 239,956 | Routers killed 18 times and paused 13, nodes 6 and 7, an approver paused, all nodes and routers killed once. Over 200 splits, 1,089 moves, no merge | 0 |
| Final | The model | 99,568 | None | 0 |
| Final | `MGET` of new keys | 32,023 | Stalls | 0 |
| Final | Payments into a tag that fills up. 10,810 got `TAGFULL`, and left nothing | 13,910 | None | 0 |

Those counts include commands that failed. The model accepts any refusal of a restricted user's command that names a write-once key, if it leaves nothing. It had not foreseen 563 of those.

These single cases passed on the early build and on the final one:

- Four kinds of restricted user each tried 21 forbidden writes alone, in a pipeline and in `EXEC`, and left nothing.
- 120 cases of `WATCH` gave nil exactly when the key had been written.
- A netting of 1,000 tags that failed at step 778 changed nothing. Nor did 1,001 tags, or 9 MiB.
- All accounts could be written within 0.24 s of a router's kill, and 0.60 s of its pause, 15 times each in all.
- Full and incremental backups taken under load restored only whole payments, up to 32,507. The last 150 ids of each still gave their first replies.

## What it found

- **An `ADD` does not wait for an `UNKNOWN` payment.** The manual said that such a write never happens later than the connection's next acknowledged write to any of its keys. With the home's followers paused, a payment got `UNKNOWN`, and an `ADD` to its credited key was then acknowledged in six tries of six, since it shares the lock. An `INCR` waited. The payment committed once the followers were back. No read showed the two out of order, and the sums were right. The manual now names this exception.
- **Heavy contention on a crowded machine gives `UNKNOWN` with no fault.** On the early build, with a load average near 100, 35 of 3,896 payments ran out of time so, all in pipelines. Each was whole or absent.
- **`STRLEN` across tags counts whole values.** An `EXEC` of ten `STRLEN`s on values of 1 MiB is refused with "the reply would be too large", although that reply is ten numbers. The manual gives this limit only for writes.

Reading the code suggested four more ways, and each has a guard:

| Guess | Why not |
|---|---|
| A point cached from a range that has split hides changes in its other half | A point names its range |
| A router that works out the shares sees an expired id differently from the home | An id counts for as long as it is stored |
| An `EXEC` that only reads takes the path without locks, and skips its watches | Watches make it a write |
| Joined `ADD` steps pass a floor that one of them should fail | Their lock sums the debits apart from the credits |

## Not tried

Merges on the final build, a lying copy, cut links, power loss, full disks, five copies, a reader's key, the embedded client, rebuilds, partial restores, `DELRANGE` beside locks, expired ids, and any rate or latency.
