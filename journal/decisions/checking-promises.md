# Checking the promises from outside

> **Checking.** A record of clients' traffic, judged from outside.

[The manual](../../docs/trust/promises.md) has today's table. This page keeps what failed, and why the checker grew.

## Strains

The usual run is never overloaded and holds all its data in memory. Its 2.5 million commands drew 100 `TRYAGAIN`s, so "a refused
write never shows" rested on little, and no read waited for a disk. Python cannot overload the nodes while it records, so `bench`
supplies the load, and recorded clients stand in the same line. Each of their pipelines uses new tags of its own, with seven or eight
commands to a tag, which keeps the search for an order small.

In `cold` the nodes read at least 10.2 GB from disk, by the kernel's count, and nothing failed.

### No healing during an overload

`--strain overload --seed 5827`, once, at `28ee25e`. The five nodes had one core and under 50 MB of data each. They served
360,000 to 420,000 operations a second of the 800,000 offered in the first minute, a fifth of them writes.

| Seconds from the kill | |
|---|---|
| 4 | 20 ranges are short of a copy, and 20 repairs are open |
| 6 | The node is started again, with its disk |
| 25 to 56 | The repairs are abandoned, with `learner-stalled` against all four other nodes. `status` counts no move as done |
| 78 | The returned node's copies begin to count as healthy. Six ranges are still short |
| 126 | The same number are. The run gives up |

By the end each of the other nodes had 2.4 to 3.1 GB of write-ahead log, and the returned one 97 MB. Every answer was right. The guess
from outside, that a copy which yields to clients never gains on the writes, was wrong: [checkpoints were starved](yielding-to-clients.md).

The run ends at the first fault that does not heal, which left five faults untried. `surges` was added to judge answers under
such faults, and heals after each one once the flood stops.

`f6f1be1` fixed it. With the same load, limits and seed, `overload` then healed after all six faults, there and at `03ec6d8`. The
first fault's ranges were whole 8 and 9 s after the kill, and the second run ended with at most 177 MB of log on a node.

The nodes served less, though: 114,000 to 223,000 operations a second in the two runs' six floods. Checkpoints and repairs now take
their part of the one core, but more faults struck in that minute and other runs shared the core, so this does not measure the fix's cost.

| At `28ee25e` | Commands | `TRYAGAIN` | Faults | Drills | Splits | Moves | Slowest answer | Slowest report | Failed |
|---|---|---|---|---|---|---|---|---|---|
| `--long` | 2,515,991 | 100 | 32 | 28 | 800 | 6,676 | 3.85 s | 7.0 s | Nothing |
| `--upgrade-from` 0.1.0 | 381,199 | 33 | 9 | 3 | 87 | 250 | 3.78 s | 0.4 s | Nothing |
| `cold` | 298,640 | 0 | 6 | | 0 | 126 | 1.04 s | | Nothing |
| `surges` | 1,896,881 | 213,870 | 6 | | 0 | 86 | 4.37 s | | Nothing |
| `overload` | 809,262 | 194,324 | 1 | | 2 | 1 | 4.35 s | | Healing, after the first fault |

### A mistake in the checker

A strain must show that it strained. That check first wanted 100 refusals and 100 successes of each of `SET`, `ONCE`, `WATCH`,
`MULTI` and `EXEC`, and failed in both `overload` and `surges`: a router answers `MULTI` and queues commands by itself, and
refuses only the `EXEC`. It now asks that of all seven other commands that flooders send. The same two records were judged again.

That change, `5705c9f`, was checked independently. In three later records, none of 245,380 answered `MULTI`s was refused, nor was any
queued command. The judges from before and after it were given 5,184 made-up transactions, with every mix of replies and outcomes.
The new one rejected all 4,278 that the old one did, and 90 more. It also still catches the two lies that the change took out of `doctor.py`.

### After the fix

The same seed gave these. The starred time counts from the start of a deep pipeline.

| Commit | Run | Commands | `TRYAGAIN` | Faults | Drills | Splits | Moves | Slowest answer | Slowest report | Failed |
|---|---|---|---|---|---|---|---|---|---|---|
| `f6f1be1` | `--long` | 2,552,593 | 93 | 32 | 28 | 802 | 6,794 | 3.83 s | 7.0 s | Nothing |
| | `overload` | 386,828 | 116,068 | 6 | | 0 | 64 | 4.35 s* | | Nothing |
| | `cold` | 291,642 | 0 | 6 | | 0 | 121 | 1.59 s | | Nothing |

## The upgrade, backwards

By hand, after `--upgrade-from`: 0.1.0's `status` is refused by a 0.2.0 cluster, with both wire versions named. A 0.1.0 node
exits on 0.2.0's data, saying that a newer version may have written it. It finds that out by failing to decode a record, since the
folder is still marked `format-1`. A 0.1.0 approver, coordinator and router each ignore their saved map, and start. The cluster
then resumed on 0.2.0 in full health. Folders are now marked `format-2`, so that 0.1.0 refuses them by name. At `03ec6d8`
all 18 processes, of every role, did so after an upgrade, and changed no file.

## Runs before 0.1.0

Release builds without link-time optimisation, on a 32-core AMD EPYC virtual machine under other heavy load, with the default seed.

| Commit | Run | Commands | Faults | Drills | Splits | Moves | Load average | Slowest report | Failed |
|---|---|---|---|---|---|---|---|---|---|
| `7d467c0` | Long | 2,623,334 | 32 | 28 | 852 | 6,453 | 16 to 102 | 7.1 s | `funnel`, and `stalled-copy` after it |
| `1f57250` | Long | 2,556,387 | 32 | 28 | 805 | 6,473 | 13 to 34 | 7.0 s | Nothing |
| `1f57250` | Quick, with `trickle` 4 times and `aim-at-key` 7 | 889,385 | 9 | 11 | 254 | 1,214 | 22 to 57 | 3.0 s | Nothing |

The failure was a race in the drill `funnel`, since corrected. It and the five long runs before it, in each of which some drill
failed, are in [the page on drills](drills.md#under-the-promise-checker). Every other check held in all of them.

## Planted bugs

These were tried before 0.1.0, and not against the strains.

| Planted bug | Result of one quick run |
|---|---|
| `skip-once`, `skip-floor` | Caught, in 128 and 136 tags |
| `skip-recovery` | Caught, in 2 tags and 88 listings |
| `skip-dedup` | Caught, in 1 tag |
| `commit-alone` | Missed at first. Caught, in 2 tags, once `strand_a_leader` was added |
| `skip-read-check`, `ack-before-sync` | **Missed.** This checker cuts no link and slows no disk. `verify/faults` catches both |

## Purges, merges and snapshots

A separate script, which is not in the repository, recorded seven nodes with 217 ranges under kills, pauses, and wiped or old disks, most of them just after a
merge had opened. It ran at `d5fd6af` and at `8d7d711`: 488,000 commands, 32 faults, 428 merges, 33,000 purges and 19 snapshots in all. No key outside a span
was lost, no purged key came back, `ATOMIC` was whole, and each snapshot read the same throughout.

It did not cover altered copies, merges that ranges ask for themselves, a kill between the seal and the absorb, or purges across splits. In the usual run,
`strand_a_leader` raised `writes-dropped` although no acknowledged write was lost.

## Power loss, altered copies and a lying node

These ran once each at `663d5d7`, on release builds without link-time optimisation. The scripts for the first two rows are not in the repository, and use the usual clients and judge.

| Run | Commands | Faults | Failed |
|---|---|---|---|
| Seven nodes in six racks on separate machines, with 10,000 more operations a second from `bench`. It had 70 merges, 15,069 transfers, and 81 trial balances from snapshots | 773,813 | 7 losses of power (a node twice, a rack, and four times all nodes and the control plane), 6 partitions (3 one-way), a pause, and slow disks with packet loss | Nothing |
| A balance inflated in one copy's tables, under valid checksums | 691,337 | 7 | Nothing. Each was named by its key, and kept. None was served |
| The usual run, and four like it that between them have all 35 drills | 4,362,052 | 9 in each | The drill `forced-merge` |

No acknowledged write was lost and no answer was wrong. The slowest answer took 3.85 s, and the slowest report 7.0 s. In `forced-merge` nothing took effect, but one act
was refused because its range had a change under way, and so never reached the rule that it tests. That is open. The usual run also held at `2479f6b`, with 332,667 commands.

Earlier, at `e05b21a` and `d161e19`, `forged-snapshot` failed twice in nine runs. Once the drill overlooked the alert, and once there was none: a copy that had stopped waiting dropped the piece unread.
With that fixed, it passed seven times in seven.

Not covered: disputes and their settlement, a liar beyond what the drills do, power loss on routers or in the middle of a sector, wrong clocks, full disks, the strains, upgrades, and full size.
