# Checking the new write path

> **Checking.** In 4.3 million commands on real clusters, no client lost an acknowledged write or got a wrong answer. But an honest copy could skip an acknowledged write after a restart, so that only the other copies kept it.

A model that wrote none of this code did the check. It covers the changes since `da730e4e`: early entries, POLYVAL seals, waived leases, reads across tags in one round, second answers,
challenges, one order for reads and snapshots, the dropping of old replies, and the store. Runs used an optimised build of `a31ab4bb` unless they name another. They had one crowded machine of 32 cores, with data folders in memory.

## The promises, and how each was judged

| Promise | Check of the clients' record |
|---|---|
| An acknowledged write is never lost or altered | Every value is unique, every payment leaves a record, and all keys are read back at the end |
| Each key is linearizable | One order must fit each key's `SET`, `INCR`, `GET`, `MGET` and `RANGE`, and real time |
| Commands across tags are atomic and strictly serializable | Sums and floors hold. Each balance names its version, and the order of versions and reads has no cycle |
| A snapshot is one moment, in the same order as reads | It is one more read in that order |
| `ONCE` runs once, and `TRYAGAINLATER` writes nothing | Records and counters show how often each command ran |
| A pipeline's commands on one tag take effect in order | The same order, and a model of each reply |
| A command is answered within 4 s, except in a deep pipeline | Only in the storm below |
| Faults alone make no copy differ | Alerts and the nodes' logs |

The checker of single keys was new, and caught all 12 stale reads that were planted in its records. No errors were planted for the others.

## What ran

| Load | Faults | Runs | Commands | Result |
|---|---|---|---|---|
| Payments, reads across tags, `WATCH`, snapshots | 67 kills and pauses | 3 | 63,828 | Held |
| The same, and single keys | 185 of those listed below. Runs had 3 or 6 nodes and 3 or 5 copies, and some had splits, drains, merges or a feeder | 6 | 722,033 | Held |
| The same | 8 drills of five kinds, in which one node lies | 1 | 250,463 | Held |
| Most commands, with listings, purges and deep pipelines | A storm of 86 overlapping faults of 35 kinds | 1 | 220,265 | Held |
| Pipelines of transactions across tags, against a model | None | 1 | 158,286 | Held |
| Small rows among large ones, on nodes with 128 MiB and up to 406 MB of tables | 21 kills of one node or all | 2 | 2,780,074 | Held |
| Transactions with replies of 100 KB while another range is down, so that replies are dropped | 33 rounds of lost answers, with resets and kills | 3 | 139,693 | Answers held. **A copy diverged** |

The second row's faults aimed at the new code:

- **Lost log writes.** A disk's writes hang, lag or tear, and the node is killed meanwhile, mostly with its page in `--run-dir` removed. That hit one node, two, or all, and sometimes another was paused as they returned.
- **A false kill.** A firewall resets a live node's links to its peers and routers, and then lets one router through.
- **Others.** Restarts at once, flapping and one-way links, a node cut off with one router, and 7 old disks.

## The find: a copy skips a renumbered write

After one `kill -9`, the restarted node reported `answers-differ` 1,218 times. It was outvoted and rebuilt.

A range that drops replies forgets their numbers, so a router may have to send a write again under a new number. A copy runs that write only if its applied entries show that the old number is forgotten.
It waited only for the entries that it knew to be committed. A copy that catches up gets both entries at once, before it has committed the first. So it skipped the write, although the client had its `OK`.

To stage it, keep one voter down while a router's replies pass 16 MiB. Have a router whose date is 3 s behind send its first `SET` to that range. Then start the voter, and kill another.

| Build | Staged | Random kills under the last load above |
|---|---|---|
| `5afc9e75`, which has the same rule | 0 of 2 | None diverged in 8 rounds |
| `da730e4e` | Not run | All three copies diverged, in turn, in 14 rounds |
| `a31ab4bb` | **5 of 6** | One diverged in 33 rounds |
| `a31ab4bb`, with that router's date ahead instead | 0 of 1 | |
| With "Judge a renumbered write by the log alone", a debug build | 0 of 8 | None diverged in 12 rounds |

While the third voter stayed down, `GET` of that key got `TRYAGAINLATER`. Two copies that both skipped the write would outvote the right one, and lose it. Two tries to bring that about with an old disk failed.
No debug build without the fix ran as a control, so the last row is weaker than it looks.

The first guess was that a replay drops other replies than the live copy does. Seven earlier stagings without the difference in dates showed nothing, and nor did one without the second kill.

## Reading

Reading the diff found no other fault, and did not find this one, which is older.

| Suspicion | Why it seems sound |
|---|---|
| A leader loses power after an early send | A follower promises and acknowledges an early entry only after the leader's word that it has synced it |
| A node that seems killed is only cut off | A router that has waived its leases treats each as listing that node. Nodes wait out the leases of every other session |
| A POLYVAL key is used many times | Its hash goes only into a MAC, with the length, and is never sent |
| A liar hides a change from a read across tags | The router takes either copy's word for a change, and the lower of their points |

## Alarms that were the checkers' own

- The read-back of two runs compared padded values with bare ones. The storm's checker knew `TRYAGAINLATER` only by its old name. Each was mended, and the same records then passed.
- The storm's checker also lists 4 `EXECABORT`s, and 433 replies after up to 4.4 s in one pipeline of 1,500. The manual allows both.
- One more run is void, since its script started nodes that were already running.

## Not checked

- **Later commits,** apart from that fix: notes read without serde, a follower's promise to its leader, the shorter review of accounts, reads that travel with a pipeline's writes, and POLYVAL fingerprints. Those were only read.
- **A real loss of power.** Writes to the log were lost before they reached the file. Nothing that the store had written but not synced was dropped.
- **A liar that aims at the new code.** The drills' liars do not, and none ran beside a cut link.
- More than 6 nodes, so also the path without early entries. An aged store, an upgrade, the feed's contents, and a lying coordinator.
