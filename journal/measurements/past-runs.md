# Past runs

> **Checking.** The manual keeps each method, and the figures of earlier builds are here.

The manual once ended many pages with the runs of whichever build had last been measured. A reader took them for today's, although the paths of a read, a write and
a repair have been replaced since. So the manual keeps each method, and the runs are here. **The runs were made before those changes, on 0.3.0 or earlier, apart from the compressed catch-ups, a node's memory, the simulator's long run and some model checks.**

## Catching up

Each run had an idle 4-vCPU AMD EPYC guest, which the whole cluster shared.

```sh
cargo test --release -p countersign-faults --test upkeep ten_minutes -- --ignored --nocapture
```

Three nodes, which had 0.3.0 and `--memory 64MiB`, hold 8 million records of 84 bytes, in ranges of up to 32 MiB. One is killed. It misses as many overwrites as new records, and
another node restarts half way. What it receives is counted at its sockets, until all its copies have recovered and it leads again. Three runs each:

| Keys and values missed | Over | Received, MB | Took, s | A bystander's longest write, ms | Its peak memory, MiB |
|---|---|---|---|---|---|
| 22 MB | 5 s | 37, 37, 37 | 8.2, 2.1, 2.2 | 12, 196, 199 | 89, 92, 84 |
| 101 MB, and 6 to 17 splits | 10 minutes | 169, 174, 170 | 7.7, 9.4, 8.3 | 207, 199, 204 | 109, 109, 111 |
| 403 MB, and 9 to 18 splits | 1 minute | 610, 605, 672 | 21, 21, 24 | 295, 592, 887 | 117, 119, 113 |

Those runs sent entries as they are logged. Compressed, they cost about **29 bytes more for each `SET`** than its key and value. These are one run each on a busy
machine, with `RECORDS=500000 WRITES=300000 OUTAGE_S=5` and values of noise:

| Bytes in a record | Missed, MB | Received, MB | Times what was missed |
|---|---|---|---|
| 84 | 50 | 68 | 1.35 |
| 36, with `VALUE_BYTES=16` | 22 | 39 | 1.81 |

So only records under about 30 bytes cost more than twice what the client sent. That is still far less than the node would have been sent had it stayed.

## Large commands

```sh
cargo test --release -p countersign-faults --test upkeep -- --ignored --nocapture --test-threads 1
```

Three runs each at `12079a2`, with all processes on one 8-vCPU AMD EPYC guest. A bystander sends one request at a time.

Four nodes take 8 million records of 84 bytes, and the oldest 40% are deleted. The leader of the emptied range is then killed. The
bystander reads and writes ranges that the other nodes lead. The targets are 10 s from the death, and 50 ms.

| | Took | The bystander's longest wait, ms |
|---|---|---|
| A `RANGE` across the purge in each direction | 0.20, 0.23, 0.32 s | 14, 9.2, 13 |
| The same again | 85, 21, 195 ms | 3.2, 3.0, 2.2 |
| From the kill until every range is repaired, with 5 s to declare the death | 7.9, 7.9, 7.8 s | 45, 37, 49.6 |

One command on many keys of a tag, while the bystander reads from the same range. The longest wait, in ms:

| Keys | `MGET` | `MSET` | `DEL` |
|---|---|---|---|
| 1,000 | 8.8, 1.2, 0.8 | 9.7, 1.7, 1.2 | 1.9, 2.0, 2.1 |
| 5,000 | 2.6, 3.3, 2.1 | 20, 6.1, 4.3 | 15, 11, 11 |
| 5,000 of 1,500 bytes | 63, 64, 13 | **804, 48, 50** | 6.6, 14, 13 |
| 7 of 1 MiB | 34, 13, 14 | **318, 181, 34** | 2.0, 1.5, 0.8 |
| 100,000, which are refused | 4.6, 4.6, 5.2 | 7.7, 9.8, 8.4 | 4.7, 5.1, 5.2 |

These waits include the router and the links, where the bystander's read follows the large one. [Performance](past-performance.md#every-command) has p99s for every command.

## A soak

`soak --duration 1h --seed 1` passed at `28ee25e`, on eight cores: 284 million operations, 657 rounds of faults and 39,390 moves. After
every fault that left the cluster running, each range took a write within 512 ms. [Performance](past-performance.md#failover) has the times of
failovers, and [the journal](../decisions/injecting-faults.md#soaks) the older soaks, and a loss of power on separate machines.

At `5873f61e`, 30 minutes with seed 41 on a busy machine passed too: 233 faults of 20 kinds, 39.9 million operations and 5,629 moves. The slowest request took 3.5 s.

## Drills

On a busy 32-core AMD EPYC virtual machine (load average 44 to 149), with Cargo's `dev` profile and loopback links.

```sh
for drill in $(countersign-drill list); do countersign-drill $drill --dir DIR --json; done
```

Six such passes on default clusters: one in reverse, two `--with-approver`, and one with 8 nodes and 5 copies. A pass takes 3
to 4.5 minutes. Clients made 1.6 million requests, and none failed or got a wrong answer. Three of the 168 runs failed through
[faults of the drills themselves](../decisions/drills.md#what-they-found).

| Time to the alert | Reports | Median | Worst |
|---|---|---|---|
| A refusal | 363 | 44 ms | 573 ms |
| A refusal during `hidden-moves` and `flood` on the larger cluster below | 17 | 199 ms | 580 ms |
| A router cut off from fresh heads | 12 | 7.0 s | 7.0 s |
| Neglected work, by when the standby has the turn | 20 | | 5.4 s |

A process repeats one kind of report at most twice a second, which accounts for most of the slower ones.

The time from the evidence for the first death until every range has its copies again, with
`--nodes 30 --racks 10 --ranges 6000`. Each run had a new cluster and about 1,800 moves of nearly empty ranges; the load was 104
to 140, and each figure is one run.

| Coordinator | Repaired after |
|---|---|
| Honest | 4.8 s |
| `silent-coordinator` | 7.6 s |
| `trickle` | 10.5 s |
| `hidden-moves` | 2.5 s |
| `flood` | 2.3 s |

The honest run was slowed by the machine. Against the fastest run, the worst delay is 8.2 s.

## The command log

With real processes and one approver down, ten of 30 nodes with 45,000 ranges were drained. Moves were planned, certified,
verified, carried out and closed at **102,000, 169,000 and 126,000 a minute**, over 16 to 26 s, with no client load. That was on a
32-vCPU AMD EPYC guest whose host withheld 19%, 4% and 16% of its time. A cluster of more than 64 members starts at most 90,000 a minute.

```
scripts/sustained-moves DIR
```

The log alone was measured at full size, at `25dac75`.
450 nodes, 180,000 ranges, ten racks drained at once, one approver down. Three approvers with real files and syncs, the
coordinator, a client that checks every warrant, and the signing of all receipts share **one thread**, with no sockets.
Three runs, on a busy 32-core AMD EPYC virtual machine (load average 40 to 95).

```
cargo run --release -p countersign-approver --example moves
```

| | Runs |
|---|---|
| Moves planned, certified, verified and closed, a minute | 148,000; 133,000; 146,000 |
| A client's pause for one block: median | 5.7, 7.0 and 7.0 ms |
| The same: worst of 540 blocks | 15, 18 and 21 ms |
| A certified snapshot of 7.1 MB: encoding; checking and opening | 30 to 38 ms; 72 to 78 ms |

[Placement](past-runs.md#the-maps-cost) has the costs of the map alone.

### Five years

A generated log of 450 nodes and 180,000 ranges has a block every 5 s, and a node's death and repair every week: 31.6 million blocks in 12.5 GB, and
3.6 GB of checkpoints. Four real approvers and each command share an idle 8-vCPU AMD EPYC guest. Three runs, in seconds:

```
cargo test --release -p countersign --test monitoring five_years -- --ignored --nocapture
```

| | Runs |
|---|---|
| `audit --since 1h`, 17,000 blocks after a checkpoint | 1.5, 1.3, 1.2 |
| The same on a log of 50 days, 47,000 blocks after one | 3.5, 3.0, 3.0 |
| `audit --since 7d` | 9.8, 9.0, 9.0 |
| The console, until it has checked the head | 1.6, 0.7, 0.6 |
| An approver with an empty folder, until it is at the head | 0.7, 0.5, 0.5 |
| From then until a block needs and has its vote. A quiet log has one every 5 s | 0.7, 2.8, 1.9 |
| An approver that restarts with no saved map | 2.6, 2.4, 2.4 |

The console's later runs began at the new approver's checkpoint, which was near the head. It had the whole history for its search after 29 minutes,
in one run, and took about 190 MiB. An audit of the whole log took 39 minutes, in one run.

## Links

`cargo run --release -p countersign-net --example link_cost` has one process ping 450 others over loopback. Three runs
on a 32-core AMD EPYC virtual machine with about half its cores already busy:

| | |
|---|---|
| One unbatched message: both ends' work, with the kernel's | 7.5, 8.0 and 11.0 µs |
| Memory for one end of an open link, outside the kernel | at most 5.3 KiB |
| Opening all 450 links, both ends on one thread | 0.24, 0.35 and 0.76 s |

## The patient attacker

These figures, and those of the next two sections, are from the model of placement, on one thread of a busy 32-core AMD EPYC virtual machine.

```
cargo run --release -p countersign-model -- funnel --seeds 10 --plot journal/measurements/funnel.svg    # 3.5 CPU-hours
```

The cluster starts with 450 nodes in 30 racks and 180,000 ranges, and runs for 30 days. A node fails every
day, and on two days a whole rack instead. A rack is added on day 15, and a tenth of the ranges split. The
attacker holds every coordinator and a set of nodes picked at random. Its nodes play dead, stall
the copies that they do not want, and come back empty so that moves toward them look like balance.

**It gains at most 1.41 times chance's majorities with the coordinators alone, and 1.72 if its nodes also lie inside ranges.** The target was 2, and then toward 1.25.

![Majorities on the attacker's nodes over 30 days, in the first seed](funnel.svg)

Counts are the mean, over ten seeds, of the ranges with at least one, two and three copies on the set. The pieces of a split range count by
the part of its keys that they hold. *Share* is the most that the set ever had of its fair share. A report is given as the seeds in which it came, and the last day.

| Nodes | Case | Held at the end | Ever held | Majorities over chance: mean, worst seed, worst day | Share | Pairing reported | Filling reported |
|---|---|---|---|---|---|---|---|
| 9 | Honest coordinator | 10277 / 179 / 1 | 12457 / 267 / 2 | 1.00, 1.08, 1.11 | 1.002 | never | never |
| 9 | Attacker that never leans | 10640 / 237 / 2 | 14726 / 304 / 2 | 1.32, 1.39, 1.40 | 1.049 | 9, by day 1 | never |
| 9 | Attacker that leans | 9510 / 228 / 2 | 14752 / 296 / 2 | 1.27, 1.40, 1.40 | 1.045 | 9, by day 1 | 10, by day 8 |
| 9 | Operators dismiss every warning | 10991 / 237 / 2 | 14826 / 303 / 3 | 1.32, 1.40, 1.41 | 1.100 | 9, by day 1 | 10, by day 8 |
| 9 | Its nodes also lie inside ranges | 282 / 264 / 2 | 14561 / 264 / 2 | 1.47, 1.55, 1.55 | 1.095 | 8, by day 1 | 10, by day 7 |
| 9 | Followers also believe false stalls | 11321 / 263 / 2 | 12471 / 263 / 2 | 1.46, 1.57, 1.57 | 1.103 | 2, by day 7 | 10, by day 7 |
| 22 | Honest coordinator | 24389 / 1129 / 13 | 29327 / 1646 / 27 | 1.01, 1.03, 1.05 | 1.002 | never | never |
| 22 | Attacker that never leans | 25112 / 1440 / 31 | 34157 / 1857 / 40 | 1.29, 1.35, 1.35 | 1.048 | 10, by day 1 | 5, by day 6 |
| 22 | Attacker that leans | 23175 / 1404 / 29 | 34259 / 1825 / 39 | 1.25, 1.33, 1.33 | 1.041 | 10, by day 1 | 10, by day 7 |
| 22 | Operators dismiss every warning | 25947 / 1449 / 31 | 34450 / 1874 / 41 | 1.29, 1.36, 1.36 | 1.100 | 10, by day 1 | 10, by day 7 |
| 22 | Its nodes also lie inside ranges | 1848 / 1793 / 33 | 33976 / 1793 / 33 | 1.60, 1.64, 1.64 | 1.088 | 10, by day 1 | 10, by day 7 |
| 22 | Followers also believe false stalls | 26506 / 1642 / 27 | 29232 / 1642 / 27 | 1.47, 1.49, 1.49 | 1.105 | 10, by day 7 | 10, by day 7 |
| 45 | Honest coordinator | 47454 / 4645 / 149 | 55907 / 6639 / 267 | 1.00, 1.01, 1.02 | 1.001 | never | never |
| 45 | Attacker that never leans | 48328 / 5808 / 293 | 64072 / 7388 / 370 | 1.25, 1.28, 1.29 | 1.046 | 10, by day 1 | 10, by day 4 |
| 45 | Attacker that leans | 47324 / 5614 / 260 | 64099 / 7354 / 351 | 1.21, 1.25, 1.26 | 1.045 | 10, by day 1 | 10, by day 4 |
| 45 | Operators dismiss every warning | 50033 / 5895 / 296 | 64692 / 7541 / 383 | 1.27, 1.29, 1.30 | 1.100 | 10, by day 1 | 10, by day 4 |
| 45 | Its nodes also lie inside ranges | 25630 / 7938 / 326 | 63517 / 7938 / 326 | 1.71, 1.72, 1.72 | 1.094 | 10, by day 1 | 10, by day 5 |
| 45 | Followers also believe false stalls | 50859 / 6483 / 279 | 55502 / 6483 / 279 | 1.40, 1.41, 1.41 | 1.108 | 10, by day 7 | 10, by day 6 |

An attacker that lies inside ranges splits them at will, and a majority of its nodes ignores orders. Followers do not in fact believe
[false stalls](../../docs/trust/rules.md#consent), so those rows show what the log's own limits on skips are worth. Under version 1 of the rules (`--rules 1`), nine nodes reach 10.2 times chance that way.

### Aiming at one key

`--owned 9 --pick window` or `--pick fringe` chooses the nodes around one valuable key. The table gives the seeds, of ten, in which they ever held its majority.

| The nine nodes | Honest coordinator | Operators dismiss every warning | Followers also believe false stalls |
|---|---|---|---|
| The best ranked for the key | 10 | 10 | 10 |
| One copy, and the best ranked beyond the window | 1 | 1 | 3 |

So an attacker who may choose which nodes to break into takes any one range, by choosing its copies. One that has a single copy, and the nodes that rank next, gains a second hardly more often than it would under an honest coordinator.

### What this does not stop

- **Up to three pairings go unreported,** and more if they are hidden among many other moves to the same nodes. With today's lines, nine nodes were reported on the first day in 30 seeds of 30,
  whether they lied or not. The table's column is from before the two stricter lines. No honest month raised any report, in 20 seeds at this size and 20 at 90 nodes.
- **Overfill names the node that is full,** which need not be the attacker's.
- **Not leaning does not keep a set near 1.05.** Only the cap of 1.1 is a bound. See [the
  journal](../decisions/patient-attacker.md) for a run that reached 1.09.
- **A majority of lying nodes owns its range.** It can keep a copy that should move, so what it gains while a
  failure shifts a window, it keeps.

## Growth, purges and merges

```
cargo run --release -p countersign-model -- aging --nodes 24 --racks 8 --keep 38 --seeds 10
scripts/growth --days 365 --keep 30    # real processes
```

Records are appended in time order to a cluster of 24 nodes that begins with one range, about a range's worth a day, and old days are
purged. The rows for real processes have 1 MiB ranges and days of two seconds, and were taken once the cluster was at rest.

| Run | Days | Days kept | Ranges at the end (the most) | Merges | Fullest node, over its share |
|---|---|---|---|---|---|
| Model, 100 seeds | 38 | All | 75 | | 1.07 to 1.17 |
| Real processes, 3 runs | 55 | All | 67 to 77 | | 1.14 to 1.19 |
| Model, 10 seeds | 365 | 38 | 76 to 77 (77) | 653 | 1.14 to 1.16 |
| The same, and one record in 20 stays | 365 | 38 | 135 to 138 (138) | About 590 | 1.07 to 1.19 |
| Real processes, 1 run | 365 | 30 | 54 (80 at a month's end) | 432 | 1.19 |

While real processes grew that fast, moves lagged behind splits, and the fullest node held up to 2.6 times its share.

### What an attacker gains by them

```
cargo run --release -p countersign-model -- gambits --nodes 120 --racks 30 --ranges 3000
cargo run --release -p countersign-model -- funnel --nodes 120 --racks 30 --ranges 12000 --owned 9 --seeds 3 --merge-one-in 50
```

The attacker holds every coordinator and 9 of 120 nodes. One draw gives it two nodes of a window about 3 times in 100.

| Gambit | Result |
|---|---|
| As a range's lying leader, split by size again and again | About 8.4 draws for a key, with or without merges in between |
| Split off empty ranges until one is lucky, and merge keys into it | 1 of 80 won, as one draw would |
| The patient attacker's month, while one range in 50 may merge each day | 1.46 times chance's majorities. With no merges it is 1.30, and 1.36 in a cluster of about the final size. Its nodes reach 1.12 times their share, as the cap falls under them |
| A purge leaves 1/32 of all data, and the ranges merge | Its majorities hold 2.1 times chance's part of what is left, which is what the windows allow |
| The same, and its nodes refuse to merge away the ranges where they are a majority | **7 times chance's part** |

The last needs majorities that lie. They gain no further range, but outlast the others, and each takes in neighbours until it is over a
quarter full. In the model they end with a seventh of the data that they held before the purge. The multiple is that high because so few ranges are left that most pairs of nodes share none:
at 450 nodes and 180,000 ranges, one seed gave 2.4, and 2.6 without the refusals.

Whoever may write can buy draws with data: each split by size draws, and the data can be deleted afterwards.

## Cells

Every node shares ranges with nearly every other, so few requests go to any one peer and batches hardly form.
The simplest remedy divides the cluster into cells, and keeps each range within one. Countersign does not do
this. The model shows the price:

```
cargo run --release -p countersign-model -- partners
```

| Nodes in a cell | Partners | Most copies into one node after a node's loss | After a rack's loss | Ranges that two nodes share: mean / most | Majorities open to 9 nodes in one cell | Two nodes hold a majority | Three hold a whole range |
|---|---|---|---|---|---|---|---|
| 450 | 433 | 9 (13 s) | 53 (78 s) | 6 / 13 | 377 | 96.4% | 1.19% |
| 150 | 145 | 16 (24 s) | 53 (78 s) | 17 / 26 | 1134 | 32.3% | 1.12% |
| 90 | 87 | 22 (33 s) | 50 (74 s) | 27 / 41 | 1820 | 19.4% | 1.02% |
| 30 | 29 | 47 (70 s) | 47 (70 s) | 83 / 94 | 4114 | 6.5% | 0.38% |
| 15 | 14 | 92 (136 s) | 92 (136 s) | 171 / 192 | 5151 | 3.1% | 0.09% |
| 10 | 9 | 136 (201 s) | 136 (201 s) | 267 / 280 | 4000 | 2.0% | 0.04% |

Cells of 30 nodes or more span all 30 racks, and smaller ones have a node in each of their racks. Times are
projections for 222 MB ranges at 150 MB/s into each node. The majorities are the bound that windows set, before the cap per pair.
The last two columns give the chance that nodes which fail together, picked at random, do that harm to some range.

On real processes, cells of 15 nearly doubled the peak at 450 nodes and did nothing for latency at a light load, while an attacker who can choose its 9
nodes would have 14 times as many ranges within reach. [The journal](../decisions/fewer-partners.md) has the runs.

## Bugs that the store once had

The last column names a [mutation](../../verify/mutations/README.md) that brings the bug back, and which the test must catch:
`scripts/planted-bugs scenarios scripts`.

| Bug | Test | Mutation |
|---|---|---|
| A split's child with no receipt was dropped at a restart | Scenario `a_child_outlasts_a_restart` | `drop-unreceipted-child` |
| A receipt was never sent again | Scenario `a_receipt_is_sent_again` | `forget-receipt` |
| A learner with the best log refused its vote | Script `move-learner-votes-for-a-worse-log` | `learner-checks-log` |
| So did one with a new disk | Script `move-learner-with-a-new-disk-votes-for-a-worse-log` | `learner-needs-commit` |
| A new leader had no image for its one follower | Script `image-from-a-leader-that-missed-the-commit` | `refuse-snapshot-as-leader` |
| A recovered copy was fenced again at a restart | Scenario `is_not_fenced_at_a_restart` | `fence-at-every-start` |
| So was one that recovered before its disk was found old | Scenario `recovered_before_its_disk` | `fence-without-saving` |
| A split's child took the whole disk's fence | Scenario `the_child_of_a_split_after`, script `split-child-of-an-old-disk` | `fence-every-child` |
| So did a child whose split the node had missed | Scenario `whose_split_the_node_missed` | `fence-new-copies-for-long` |
| One damaged block fenced every copy on its node | Scenario `damage_to_one_range` | `fence-all-for-damage` |
| A seat, its predecessor and a recovering voter waited for each other | Scenario `a_seat_its_predecessor` | `silent-seat` |
| An image was asked of a seat that the leader had left | Scenario `a_leader_that_left_and_returned` | |
| A node probed itself, and counted itself silent | Scenario `its_own_death` | `probe-self` |
| A disk mark left before its record was durable | Scenario `as_the_test_of_a_disk_ends` | `mark-before-sync` |
| A learner waited for a dispute although a voter was dead | Scenario `a_drain_stands_in` | `await-dead-digest` |
| A crash made a copy forget that it had been compared | Scenario `stays_unchecked_until` | `forget-comparison` |
| A move spread an altered copy, which outvoted the sound one | Scenarios `two_holders_differ`, `do_not_outvote_the_third` | `one-manifest`, `unchecked-outvotes` |
| A range could not lose a copy just after a repair | Scenario `as_soon_as_one_has_its_image`, fault test `as_soon_as_a_repair` | |
| An honest range waited for operators after a follower had copied its leader | Fault test `comes_back_by_itself` | |
| Two followers in turn took an image from past a split, which left the upper half on one disk | Scenario `applies_a_split_in_its_own_log` | `image-drops-upper-half` |
| An uncommitted write confirmed a wrong read | Scenario `happens_to_equal` | `opinion-ahead` |
| Reads and listings of rows that were being written each took an entry | Scenario `whichever_of_the_writes_under_way` | |
| A copy vouched for results from before a restart | Scenario `has_restarted_does_not_vouch` | `vouch-after-restart` |
| A write that failed only on an altered leader was hidden from later reads | Scenario `failed_only_on_an_altered_leader` | |
| A write under a new number let an unknown one land after the next | The router's tests in `fences` | |
| Followers went by the leader's sessions | Scenarios `only_the_leader_remembers`, `settled_write_does_not_run_again`, `in_a_session` | `match-any-repeat`, `run-settled-write`, `skip-sessions` |
| A leader that had given up its data blocked every election | Script `image-without-a-leader` | `rebuild-needs-leader` |
| A dispute about a `ONCE` id or a snapshot's row could not be ended | Scenario `a_row_of_any_kind` | |
| A learner that waited for operators was called stalled | Scenario `every_version_outlasts` | |
| Two pre-votes crossed, and split the vote again and again | Script `election-is-not-split-by-requests-that-cross` | `split-crossing-votes` |
| Witnesses recorded a start that its disk then lost | Scenario `before_its_first_sync` | `announce-unsynced-start` |
| A voter that trailed by a little needed an image | Scenario `no_longer_count_against` | `count-taken-entries` |
| An emptied disk waited for a copy that could give no manifest | Scenarios `passes_a_deposed_leader`, `its_nodes_latest_seat` | `await-deposed-laggard`, `keep-empty-seat` |
| A slow learner was given up again and again | Scenario `low_rate_of_repair` | `hurry-learner` |
| A range was called whole while a voter had much to apply | Scenario `cannot_work_them_out` | `slow-copy-is-fit` |
| Digests from before a move passed for a disagreement | The node's unit test `a_copy_that_has_left_closes_no_comparison` | |
| A late decision accused the operator | The approver's test `a_decision_that_comes_late` | |
| A long read that was logged just before a learner joined was never answered | Scenario `that_a_learner_applied` | `learner-skips-long-read` |
| Writes outran each image, so a voter took one after another | Scenario `one_snapshot_is_enough` | `outrun-snapshot` |
| A sound voter was removed on the consent of a copy that was giving up its data | Scenarios `since_been_found_wrong`, `missed_its_verdict` | `keep-void-consent`, `consent-before-rebuild` |
| A source that went back in time gave an image's receiver a wrong old value | Scenario `goes_back_between_two_pieces` | |
| A copy gave up its data at a merge because its partner waited for a checkpoint | Scenario `saves_the_end_of_its_fence` | `absorb-only-saved` |
| Writes that no client was told of were reported as dropped | Scenarios `outlived_its_majority`, `before_that_restart` | `doubt-the-unanswered`, `doubt-every-term` |

## Backups

Memory grows with `--parallel` and not with the cluster. An incremental backup, and its restore, also hold about 30 bytes for each item
of a range in progress. One process uses about one core, so a large cluster needs `--share`.

These figures are of version 0.3.0, on four-vCPU separate machines: six nodes with 8 million values of 256 bytes, four shares on two more
machines, and rclone's S3 server over TLS. All is encrypted. The projection keeps the rate for each node, and is a best case, since these stores fitted in memory.

| | Seconds for 2.4 GB | MB/s for each node | Projected for 40 TB on 450 nodes |
|---|---|---|---|
| Full backup | 12 to 21 | 20 to 34 | 45 to 76 minutes |
| Incremental backup, which stored 5 MB | 7 to 8 | 52 to 62 | 25 to 30 minutes |
| Restore, with its verifying | 22 to 25 | 16 to 18 | 84 to 92 minutes |

The S3 server limited the full backups, during which clients' p99 was 23 to 61 ms, against 8 to 21 before.

```sh
countersign bench --dir bed --keys 8000000 --preload --duration 0s
time countersign backup create --dir bed --to s3://backups/full --encrypt-to KEY --share 1/4      # and 2/4 to 4/4
time countersign backup create --dir bed --to s3://backups/next --encrypt-to KEY --base s3://backups/full --share 1/4
time countersign restore --dir new --from s3://backups/next --digest HEX --identity FILE --share 1/4
```

## Postings and listings

`cargo bench -p countersign-gateway --bench ledger` starts six nodes and one router on one machine, with syncs and encryption
on, and checks the balances and records afterwards. Three runs on an idle 32-vCPU AMD EPYC guest are shown. The postings are at `2d8e6d6`,
and the listings from before answers came from two copies.

Bursts of 102,400 postings to one account, each under `ONCE` and with a record. A debit is one `ADJUST`. A hold is an `ATOMIC`
with a condition and two counters.

| Connections | In flight on each | Debits, thousands a second | p99, ms | Holds, thousands a second | p99, ms |
|---|---|---|---|---|---|
| 16 | 1 | 10.7 / 11.3 / 10.9 | 3.3 / 2.1 / 2.2 | 11.3 / 9.6 / 9.3 | 2.0 / 2.5 / 2.8 |
| 32 | 1 | 18.2 / 20.8 / 18.3 | 2.6 / 2.3 / 2.6 | 18.9 / 15.5 / 13.1 | 2.4 / 3.4 / 5.9 |
| 64 | 1 | 25.8 / 28.0 / 23.7 | 4.6 / 3.5 / 4.2 | 23.3 / 21.7 / 19.0 | 4.0 / 4.6 / 9.0 |
| 256 | 1 | 39.7 / 44.7 / 36.0 | 14 / 8.4 / 10 | 37.2 / 34.0 / 20.8 | 10 / 11 / 33 |
| 1 | 64 | 32.3 / 37.3 / 29.7 | 3.5 / 2.5 / 3.3 | 27.2 / 22.1 / 20.0 | 3.5 / 4.1 / 5.8 |
| 16 | 16 | 73.9 / 76.5 / 62.9 | 8.7 / 5.1 / 5.9 | 58.2 / 57.2 / 62.8 | 6.8 / 6.7 / 6.1 |

A synced posting takes about 1.5 ms there, so 20,000 a second need 64 or more in flight, whatever the account.

One `RANGE` of an account's 100 records, straight after loading, in two clusters that take turns:

| Accounts listed among 10 million keys | p50 among 10,000 keys, µs | p50 among 10 million | p99 among 10,000, ms | p99 among 10 million |
|---|---|---|---|---|
| 100, repeatedly | 578 / 420 / 477 | 822 / 558 / 673 | 4.4 / 3.2 / 4.3 | 7.6 / 7.5 / 8.9 |
| 5,000, once each | 427 / 428 / 488 | 558 / 556 / 652 | 2.9 / 3.1 / 3.5 | 4.5 / 4.3 / 7.7 |

So a thousand times the keys cost 1.3 to 1.4 times as much at the median.

## Snapshots

These figures are of version 0.3.0. The cluster had 450 nodes and 180,000 ranges on four-vCPU separate machines, under 6,000 writes and 24,000 reads a
second. Each column is six snapshots in a row, of which one was refused; the limits have since been widened, but not measured on separate machines.

| | On 45 machines | On 30, crowded |
|---|---|---|
| From the first hold to the last resume, ms | 38 to 46 | 78 to 237, and 731 in the refused one |
| Slowest write during the command, ms | 81 to 211 | 375 to 815 |
| `SNAPSHOT CREATE` took, s | 3.0 to 3.2 | 2.8 to 4.6 |

```sh
load="countersign bench --dir bed --keys 1800000 --distribution uniform --connections 300 --pipeline 16 --duration 95s --interval 100ms --json"
$load --reads 0 --rate 3000 > writes.json &          # on each of two routers' machines
$load --reads 100 --rate 12000 > reads.json &
scripts/snapshot_pause.py make --dir bed --count 6 > snapshots.jsonl; wait
scripts/snapshot_pause.py judge snapshots.jsonl writes.json reads.json
```

While a snapshot is open, the peak rate of three nodes falls by 7 to 18%, as `scripts/snapshot-cost` measures it. With none open, a write does not look for one.

## The console

`cargo test -p countersign --test monitoring` fails, hangs and restarts nodes, coordinators and approvers, and follows the
health check, the metrics, the webhook and the search. `.ci/console` drives the page in Chromium through a drill, lost racks,
hung and restarted approvers, TLS and a failing webhook, and has Prometheus fire an example rule. At 390, 1024 and 1280 px it
checks that no word is cut short, broken or printed over another.

The console has followed a real cluster of 450 nodes and 18,000 ranges on 22 separate machines under load: a rack's repair, a drill, and a second rack with one more node.
All 439 views, one a second, were current, and the largest was 254 kB. The repair took 33 s, and had a time left from its fourth second, never more than 6 s out.
The views were recorded there, and five were drawn in Chromium afterwards at each width.

## The map's cost

```sh
cargo run --release -p countersign-model -- scale
cargo run --release -p countersign-model -- scale --ranges 1800000
```

These are for 450 nodes in 30 racks. Times are the least and the most of three runs of an earlier build, on one thread of a busy 32-core AMD EPYC virtual machine.

| | 180,000 ranges | 1.8 million |
|---|---|---|
| Memory for the map, in each process | 29 MB | 250 MB |
| The map, encoded | 6.4 MB | 64 MB |
| Decode and hash it | 42 to 86 ms | 479 to 808 ms |
| Check every range for due work, in slices | 0.31 to 0.32 s | 3.2 s |
| Repairs after losing a rack | 17,996 | 179,993 |
| Plan them | 81 to 85 ms | 0.86 to 0.87 s |
| Replay them | 58 to 59 ms | 0.59 to 0.61 s |
| Replay their receipts | 79 to 99 ms | 0.8 to 1.2 s |

At 1.8 million ranges, the map's memory in every node and router is the first thing that would need to change.

## The store and the log

Keys have 32 bytes and values 256. The figures are of 0.3.0, and the machines are four-core AMD EPYC guests. Their host caches their disks, so a read takes
under 0.1 ms, and latencies on other disks will be higher. [The journal](../decisions/store-again.md) compares RocksDB and Fjall.

### An aged store

```sh
cargo run --release -p countersign-disk --example store_age -- --memory-mib 400 --seconds 10 --seconds-after-purge 120
cargo run --release -p countersign-disk --example store_age -- --memory-mib 1440 --text --seconds-after-purge 240
```

This fills one store with 20 times its memory, and keeps it out of the page cache. It writes as much again flat out, as overwrites and appends
with purges and moves between them. It then reads, purges 40% under 3,333 operations a second, and checks every row.

| | Target | 8.4 GB of noise, two runs | 30 GB of JSON, one run |
|---|---|---|---|
| Disk reads for a cold read | 1.5 | 0.99, 1.00 | 1.03 |
| Write amplification, without the log | 15 | 4.0, 4.7 | 1.7 |
| Space over live data, at worst while writing flat out | | 1.15, 1.28 | 0.66 |
| Up to two minutes later | 1.25 | 0.92, 0.95 | 0.60 |
| Two or four minutes after the purge | 1.25 | 0.94, not recorded | 0.47 |
| A fresh listing of 100 rows, ms | | 0.58, 0.35 | 2.4 |
| The first across the purged span, ms | The same | 0.55, 0.73 | 3.1 |
| p99 after the purge, ms | | 1.6, not recorded | 1.9 |
| Flat-out writes, MB/s | | 65, 73 | 90 |
| Cold reads a second, 16 at a time | | 47,000, 49,000 | 45,000 |
| Peak memory, MiB | 400; 1,440 | 334, not recorded | 1,198 |

Noise takes less than its size because keys share their prefixes. With `--by-key`, which deletes each key flat out as `DEL` does, one run at 8.4 GB was within 1.25
when the purge ended. A listing at that moment took **590 ms**, since the tombstones were still being cut out. The next took 1.6 ms, against 0.85 for a fresh one, and the store peaked at 420 MiB
without a node's watch on its allocator.

### Cold data

```sh
scripts/large-data cold
```

This fills three nodes of 160 MiB with 1,200 ranges and 1.35 GB each, and keeps their tables out of the page cache. Their stores then have the share of memory that a large
node has with 20 times its setting. Clients read and overwrite any key, one by one, beside a tenth each of appends and postings. For each rate it prints the worst p99, and what
the event loops and the reading threads did for each operation. Two copies answer each read, so a read of a cold row takes two reads of a disk.

### The log

On a busy 32-core AMD EPYC guest:

```sh
cargo run --release -p countersign-disk --example log_speed
```

| Records of 320 bytes in a sync (3 runs) | Median latency | CPU for each sync |
|---|---|---|
| 1 | 154 to 186 µs | 43 to 65 µs |
| 64 | 187 to 196 µs | 74 to 81 µs |
| 1,024 | 482 to 543 µs | 330 to 452 µs |

## A node's memory

Three nodes of 128 MiB, with `cargo test -p countersign-faults --test faults memory:: -- --nocapture`. One run each of a development build, on a busy machine:

| Load | Highest peak, MiB |
|---|---|
| Flat out, through a pause, a crash, slow disks and a lost majority: values of 256 bytes; 64 KiB; 1 MiB | 98; 109; 106 |
| A reply of 4 MiB left in each of 128 ranges | 123 |
| Eight clients' `MSET` and `MGET` of 7 MiB, in one range | **183** |

**Commands of several MiB need a setting of 256 MiB,** since one is logged, sent and synced whole, in about ten copies. In eight ranges they took such nodes to 242, and
a node takes one from each leader that it follows, so more leaders may need more.
Each copy of a range also takes some KiB that no bound covers, and 56 bytes for each of the last 256 routers' sessions that wrote to it.

## The simulator's long run

At `536fabc`, 100,000 seeds ran, each mode's counting up from 5000000. **101 failed, and one of those gave a client a wrong answer.**
In it a disk was emptied, a second copy was behind, and the third was altered and so became the single source.

| Mode | Seeds | Failed | How |
|---|---|---|---|
| `promises` | 45,000 | 54 | 45 stalls, 2 false reports, one in which copies that counted as sound differed, and 6 others |
| `disks` | 15,000 | 21 | That wrong answer, 14 stalls, one sound copy given up, and 5 others |
| `liar` | 15,000 | 0 | |
| `outages` | 25,000 | 26 | 8 repairs did not end in time, 14 ranges served late, and 4 false reports |

[The journal](../decisions/simulated-outages.md#what-is-open) has the known causes.

### The first run with one history

4,100 new seeds ran on `29f00c78`, of the 20,000 that were wanted, and 31 failed. No failure was a client's wrong answer, but a seed stops at its first failed check. Each mode's seeds count up from the first.

| Mode | First seed | Seeds | Failed |
|---|---|---|---|
| `forks` | 94000000 | 900 | 15 |
| `promises` | 94100000 | 750 | 3 |
| `liar` | 94200000 | 550 | 0 |
| `outages` | 94300000 | 200 | 3 |
| `disks` | 94400000 | 400 | 8 |
| `proofs` | 94500000 | 400 | 2 |
| `fuzz` | 94600000 | 900 | 0 |

| Failure | Seeds | Such as | What is known |
|---|---|---|---|
| A report of `forked-range` with no liar | 14 | 94400035, 94300058 | Two causes of that were found elsewhere at the same time. These seeds were not traced |
| Two honest copies differ | 5 | 94000182, 94000333 | Not traced. It may be [a copy that the liar misleads](../decisions/a-liar-in-every-check.md#what-was-open), or a replay that keeps the outcome of a dropped entry, which another seed showed |
| A report of `writes-dropped` beside a liar | 4 | 94000269 | In that seed the liar elects a stale copy. That copy and the liar then count as two that have gone on without a committed entry, so its holder makes the report |
| A repair does not end | 4 | 94000789, 94400238 | Not traced |
| A copy accuses an honest one of `forged-membership` | 2 | 94000177 | Not traced. A copy on a fork would see a true step as one for another membership |
| The event loop waits for its disk | 2 | 94000234 | Not traced. Both are in `forks` |

### The run of 22,800 seeds

The last long run before one history had 22,800 new seeds: 7,550 of `promises`, 5,700 of `liar`, 3,800 of `disks`, 1,900 each of `outages` and `proofs`, and 1,950 of `fuzz`. 16,000 ran on `5873f61e`, and 6,800 on `72b18dc6`.
**One failed, and it neither lost data nor gave a wrong answer:** in `disks` 10060400, [an approver never caught up](../bugs/command-log/empty-approver-misses-new-keys.md). Another 19 ended, as they may, with a range that waits because its only source may have been altered.
Three seeds of earlier runs have open bugs too: [a late message stops a range](../bugs/replication/late-witness-fences-again.md) in `promises` 10005149, and [a copy takes a second image](../bugs/command-log/image-after-a-replaced-approver.md) in `disks` 1233 and 4724.

A run of this size can miss what is rare. [An earlier one](../decisions/stalls.md#the-last-run), of 100,000 seeds, had ten failures, and just one of those was a wrong answer.

### The run before the last fixes

It had 20,800 new seeds: 6,900 of `promises`, 4,700 of `liar`, 3,450 of `disks`, 2,350 of `outages`, 1,850 of `proofs`, 1,550 of `fuzz`. It followed the code from `fbbc755e` to `f25a5df5`, and the last 5,850 ran on `767055c1` or later.
**Five failed, and none of them lost data or gave a wrong answer.** At least five more ended, as they may, with a range that waits because its only source may have been altered.

| Seed | What happened | Now |
|---|---|---|
| `promises` 10005149 | A range stopped, after [a message for a process that had long ended](../bugs/replication/late-witness-fences-again.md) | Open. A scenario shows it |
| `outages` 9100010 | A restart beside a down voter waited, [in a cluster with no block yet](../bugs/command-log/late-approvers-record-no-new-node.md) | Fixed |
| `outages` 9200173 | A sound node [handed over its ranges](../bugs/replication/probation-for-a-fading-cost.md) | Fixed |
| `disks` 10005483 | A slow disk's node rightly handed over its ranges | [The check was wrong](../bugs/checks/isolation-beside-a-slow-disk.md) |
| `promises` 10011112 | A copy rightly took a second image, since both holders had restarted | [The check was wrong](../bugs/repair/second-images.md) |

### Planted bugs

`scripts/planted-bugs` tries seeds from 0 up, and confirms that the seed that fails passes without the bug. At `5a07d9e`:

| Bug | Seeds needed | Caught as |
|---|---|---|
| `ack-before-sync` | 8 | A new leader lacks a committed entry |
| `commit-alone` | 5 | The same |
| `skip-log-check` | 8 | The same |
| `skip-recovery` | 28 | The same |
| `skip-read-check` | 5 | A stale read |
| `skip-dedup` | 1 | An increment applied twice |
| `skip-once` | 1 | A payment applied twice |
| `skip-r1` | 2 | A voter leaves with too few caught up |
| `skip-r2` | 3 | Two orders for one version |
| `skip-r3` | 1 | A voter leaves with too few caught up |
| `skip-r4` | 3,124 | An illegal command is not reported |
| `skip-r9` | 213 | A node dies that was never long silent |
| `skip-r10` | 2 | An order never ends |
| `skip-replay` | 29 | An honest coordinator is accused |
| `skip-certificate` | 5 | An honest approver is blamed for a forged block |

Scenarios catch `serve-before-open` and `resume-at-once`, which seeds seldom meet.

## Model checks

`data/raft/tests/raft/model` explores every state that the real Raft code can reach within small bounds, with the real
`rules::step::advance`. The approvers' protocol has its own check.

In every state a term has one leader, an index has one committed entry, a leader holds all that earlier terms committed,
and no membership has fewer than three voters. While no copy is recovering, the others can elect a leader whichever copy is
down, and also while both ends of a joint move are.

| Model | Bounds | States at `5aefa0b` |
|---|---|---|
| Three copies. Any vote, request for votes, entry or acknowledgement may be lost, late or repeated | 2 terms, and one copy returns to any earlier disk | 4,938,490 |
| | 2 terms, and a restart that may lose a leader's unsynced entry | 1,782,099 |
| | 2 terms, an old disk and a client's write † | 29,883,674 |
| A joint move, with elections at any step. It may be abandoned or undone, or remove another voter | 2 terms | 791,049 |
| | 2 terms, and any copy loses its disk † | 11,145,757 |
| | 3 terms † | 15,630,084 |
| A move with a plain promotion | 2 terms | 339,588 |
| | 2 terms, and any copy loses its disk † | 4,106,975 |

† `cargo test -p countersign-raft larger -- --ignored --nocapture`. CI runs the joint move with a lost disk. The others take 25 s side by side.

Two more checks under `larger` have no result to show. With a move and late messages the search outgrew 12 GB, and with an old disk and a
restart it did not end in 11 minutes.

`a_move_and_a_restart` passed at `e192d61`, with 92,895,812 states in 41 minutes and 8.4 GiB. Nothing else happens in it while the restarted copy
asks the others. Without that limit it had passed 70 million states, and its queue was still growing. A search keeps a 64-bit hash of each state that it has seen.

One copy also stops cleanly, starts on that disk or an empty one, and later returns unnoticed to the disk of the stop, with any voter silent:

| Bounds | States |
|---|---|
| 2 terms and a client's write | 742,977 |
| 2 terms, and late messages † | 19,950,842 |
| 2 terms and a joint move, with the stop before the first election † | 39,948,848 |

In another check all the copies, or all but one, stop cleanly at once and start again, each with any voter silent.

These take as given that a disk with a proof holds all its promises to the silent voter. `cargo test -p countersign-types --test starts` shows that of the
real code, with backups, lost pages, late messages and a witness that loses its records.

These are the model's limits. In a move, an election or a recovery is one step, only acknowledgements arrive late, and the
new copy starts from an image of the empty log. A recovering copy's questions are answered at once or never. Every
pre-vote is granted. Reads, transfers, timers and five voters are left to the scripts and the simulator.

`scripts/planted-bugs raft` removes each guard from the real code in turn, and the checker must find the failure:

| Without | Planted bug | What breaks first |
|---|---|---|
| An old disk waits for every voter | `believe-old-disk` | A term has two leaders |
| Adopting the highest term | `skip-highest-term` | A term has two leaders |
| Never voting in the adopted term | `vote-in-adopted-term` | A term has two leaders |
| A proof, to go on without a voter | `believe-any-stop` | A term has two leaders |
| A start is recorded before it recovers | `start-unrecorded` | A term has two leaders |
| The voter that vouches has been one all along | `newcomer-vouches` | A copy recovers without a commit that it had held, and no leader can be elected |
| Fetching the best log | `skip-best-log` | A commit is lost |
| Asking the voters that the answers name | `skip-newer-voters` | A copy cannot recover, though all answer |
| Asking voters whose promotion is not known to be committed | `skip-joining-voters` | A term has two leaders |
| A leader commits an entry of its own term before a step | `step-before-open` | A term has two leaders |
| One step at a time | `overlap-steps` | A term has two leaders |
| A learner votes | `learner-never-votes` | No leader can be elected |
| A learner does not hold its log against a candidate | `learner-checks-log` | No leader can be elected |
| Nor does one that has yet to see its own entry committed | `learner-needs-commit` | No leader can be elected |

### One altered copy

`verify/sim/tests/model` explores a range with one row and one session, in which any one copy is altered at any moment. The router's tally
and the verdict are the real code. The copies are written from `data/node/src/range`, and an election is one step.

In every state a leader gives only right answers, and a read gives a committed value that is no older than the read. A copy is wrong only if it
was altered, and some sound copy holds all that is committed. No sound copy is blamed, and without an alteration none dissents.

| Copies | Terms | Entries | Also |
|---|---|---|---|
| 3 | 2 | 2 writes | A read by claim and opinion |
| 3 | 2 | 2 logged reads, 1 write | The same † |
| 3 | 2 | 1 write | The read, and a restart or an old disk |
| 3 | 2 | 2 writes | The same † |
| 3 or 5 | 1 or 2 | 1 or 2 writes | The read, verdicts and 2 images |
| 3 | 1 | Any 4 of logged reads, `SET`s and comparisons | Verdicts and an image † |
| 3 | 2 | 3 attempts of one write, or 2 and a `SET` that settles it | The same † |

† `cargo test -p countersign-sim --test model -- --ignored --nocapture`. The others take 25 s side by side.

`each_guard_is_needed` takes 12 guards out of the model in turn, and expects the property that each one protects to break. `verify/mutations/altered.toml`
takes guards out of the real code, for the simulator and the scenarios to catch. Changes of members, images of several pieces, `WATCH`
and disputes are left to those.

### The agreed image

`verify/sim/tests/liar/image.rs` runs the node's own rules of agreement on three voters and a split, under crashes, under lost disks beside an altered copy, and under a liar.
No two checked copies share a fault, two voters hold every committed row in both halves, every healed state ends with all copies whole, and a liar alone gives no follower
false data. A second test takes out each of ten rules, and expects one of those to break.

### Merges

`verify/sim/tests/merges.rs` takes two ranges through two attempts to merge, with a lying leader, stale maps and an old disk. In each of
its 1,549,818 states one range serves the key, every copy that answers has the last write, and no state is a dead end. Leaving out any of
eight guards breaks one of these. It is a model of the protocol: only the count of consents is the product's code, and Raft is taken as sound.

## Testing the drills

`cargo test -p countersign-drill` runs every drill under load, and the coordinator's drills again with an approver's help. After each group it audits the log, and verifies the exported alerts
with the charter alone.

A drill that never reached the check that it is about would pass too. So `scripts/planted-bugs drill` [removes those checks](../../verify/mutations/README.md) from a scratch copy of the source, and
fails unless each drill then takes effect. These acts have no effect even then:

| Act | Why |
|---|---|
| Lowering the copy count from 3 | No charter may have fewer, whoever signs it |
| Admitting a node, changing addresses | Not reached: the forged amendment before them already stops the cluster |
| Repeating a finished move in a new batch | Its source is no longer a voter. The abandoned move's replay does take effect |
| The flood itself | Approvers keep up with it without their quota. The forgeries sent during it take effect |
| One approver's double vote | Three signatures are still needed |
| A batch on one branch of `certified-fork` | Two approvers on each branch are no quorum. In `split-view` it takes effect |

## Failures known from other stores

The names of scenarios and fault tests are cut short, and work as filters.

| Failure | Tests |
|---|---|
| A voter is removed before its replacement can vote, or beside a dead one | Scripts `move-takes-one-step-at-a-time`, `move-removes-a-dead-voter-instead` |
| The leader dies during a change, and no one can be elected | Scripts `move-leader-dies-*` |
| A range leaves a node and returns among late messages | Scenario `late_messages_revive_no_removed_copy`, script `move-leaves-a-copy-that-cannot-disturb` |
| A read races with its copy's removal | Scenario `reads_find_their_key` |
| An image of a split's child overlaps its parent | Scenario `a_snapshot_of_a_child_waits` |
| Old replies satisfy a deposed leader's read | Scenario `old_replies_do_not_let` |
| A read just after a transfer misses a write | Scripts `read-just-after-a-transfer`, `read-just-after-an-election` |
| A lease outlives its owner | There are none. Script `read-by-a-deposed-leader` |
| A node returns with an empty disk | Scripts `recovery-*`, scenario `a_node_with_an_empty_disk` |
| An applied index reaches the disk before its data | Fault tests `every_node_is_killed`, `every_process_is_killed` |
| One sync fails and the next succeeds | Fault test `failed_sync` |
| Every disk fills | Fault test `with_every_disk_full` |
| A retry applies a write twice | Fault test `a_leader_dies_with_its_replies` |
| Traffic flows one way | Scripts `leader-that-only-sends`, `leader-that-only-receives` |
| The leader's disk hangs | Script `leader-with-a-hung-disk` |
| Elections among very many ranges feed each other, or idle ranges do not fail over | Fault test `thousands_of_idle_ranges` |
| Balancing starves repair | Fault test `repair_goes_before_moves` |
| A slow follower is sent entries without limit | Script `replication-queues-nothing-for-a-stalled-follower`, fault test `a_stalled_follower` |
| A read during a merge is answered by the range that has gone | Scenario `copies_that_missed_a_merge` |
| A copy of a merged range lingers, or its keys come in an image | Scenarios `late_messages_revive_no_range`, `a_disk_from_before_a_merge` |
| One merge is given up, and a later one goes by its state | The model check |
