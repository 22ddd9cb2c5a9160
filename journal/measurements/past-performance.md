# Past performance

> **Checking.** Every run of 0.3.0 and earlier that the page on performance once held.

This was the manual's page on performance until it was cut to one set of figures. It mixed a dozen builds, so a reader could not tell which figure described the product.
**All these runs are of 0.3.0 or earlier builds,** and some describe behaviour that has changed since, such as a restarted copy's wait for `dead_after`.

Every figure names the commit that it was measured on, and every run is shown. No run returned a wrong answer or lost an
acknowledged write. Measuring describes the load generator and the peers' set-up. The profiles behind the misses are in the
journal, for [speed](../decisions/speed.md#why-targets-were-missed) and for [scale](scale.md).

| Setting | Hardware |
|---|---|
| *One machine* | An idle 32-vCPU AMD EPYC guest on a shared host, with 128 GiB, Linux 6.18 and one ext4 virtual disk |
| *Separate machines* | 8-vCPU AMD EPYC guests on shared hosts, joined by user-space tunnels that use the guests' own cores. Round trips take 2 ms or more, and processors' speeds vary up to twofold |

Hosts differ from one set of runs to the next, so compare only figures that stand in one table.

## Speed

On one machine, all of a system's processes share six cores. Countersign has three nodes and default settings: three synced copies, two of which work out every
answer, TLS between processes, and reads that trust no clock. The load is `bench --workload realistic` on 1,000,000 keys, with 80% reads. The peers are
Debian 12's etcd 3.4.23 and conda-forge's Valkey 9.1.0, which is durable here but not linearizable.

```sh
scripts/peers --baseline COUNTERSIGN_0_2_0 --cases one-by-one
scripts/peers --baseline COUNTERSIGN_0_2_0 --cases peak --duration 10s --systems countersign-3 valkey-batch
```

### Within 10 ms

Each request is sent when it is due, for 30 s from straight after loading. The systems took turns for two rounds, and time ran out during etcd's second search.

| System | Operations a second | Read p99, ms | Write p99, ms | Cores used | The next step, 15% more |
|---|---|---|---|---|---|
| **Countersign, `087fe17`** | **98,600 / 98,600** | 7.1 / 7.7 | 8.5 / 9.3 | 5.1 / 5.2 | Failed with a write p99 of 10.9 / 10.8 |
| 0.2.0, which answers from one copy | 100,000 / 100,000 | 6.5 / 8.6 | 7.3 / 9.2 | 4.5 / 4.5 | 10.8 / 40 |
| Valkey | 15,800 / 18,100 | 3.8 / 3.6 | 9.8 / 9.2 | 1.0 / 1.1 | 18 / 24 |
| etcd | 4,000 / at least 4,600 | 8.7 / 8.1 | 7.4 / 6.6 | 3.4 / 3.5 | 13, for reads / not finished |

That is 16,000 for each of the six cores, 5 to 6 times Valkey and over 20 times etcd. **The target of three times 0.2.0 is missed:** the two are level. At 130,000 a second the p99 was 13 ms,
and at 150,000 it was 17, in trials that were stopped once they had failed. The journal has where the time goes, in [the router](../decisions/router-path.md) and in [a node](../decisions/the-cost-of-an-operation.md).

On another quiet host, `b12adba` kept within 10 ms at 120,000 a second in all three runs of 12 s, with a write p99 of 9.3, 9.3 and 8.4 ms. With no splits or handovers for load, it was 9.3, 9.7 and 8.4.

### At peak

A closed loop with gathered sends, for 10 s from straight after loading, in three rounds on the same host.

| System | Thousands a second | Read p99, ms | Write p99, ms | Cores used |
|---|---|---|---|---|
| Countersign, `087fe17` | 232 / 237 / 254 | 32 / 30 / 30 | 32 / 30 / 30 | 4.6 |
| 0.2.0 | 222 / 249 / 234 | 34 / 28 / 31 | 34 / 28 / 31 | 3.6 |
| Valkey, with a `WAITAOF` for each batch | 240 / 275 / 261 | 98 / 75 / 84 | 193 / 142 / 159 | 1.4 |

The median is 1.01 times 0.2.0's, and 0.91 times Valkey's. The goal of twice Valkey is missed.

### Thirty nodes

Thirty nodes and three routers share 24 cores. 0.2.0 and `b12adba`, both with thin LTO, took turns for three rounds. Realistic requests are sent one by one, for 30 s at each rate in turn, from
straight after loading. **The target of four times 0.2.0 within 10 ms is missed:** it holds 50,000 a second in every round, and 0.2.0 holds 100,000 in two.

| | 0.2.0 | `b12adba` |
|---|---|---|
| 50,000 a second: the slower p99, ms | 13 / 4.4 / 6.8 | 5.9 / 7.2 / 6.6 |
| 100,000 | 64 / 6.2 / 6.4 | 13 / 13 / 19 |
| 150,000 | 102 / 15 / 154 | 98 / 35 / 26 |
| Peak, thousands a second: 256-byte values, 12,000 ranges, the hottest key with 6% of the load | 1,505 / 1,443 / 1,370 | 805 / 814 / 866 |

### What two copies cost

Plain values show the cost most. 0.2.0 and `6dc6e72`, both with thin LTO, took turns for three rounds of 10 s under `bench`'s default load, with 256-byte values, in a closed loop.

| Three nodes on six cores | 0.2.0 | `6dc6e72` |
|---|---|---|
| Peak, thousands a second | 651 / 547 / 563 | 344 / 377 / 371 |
| A node's most memory, MiB | 412 to 439 | 559 to 574 |

The script's other cases, such as writes only, one hot key, 12,000 ranges and a killed rack, have not been run since answers came from two copies.

### Every command

```sh
countersign bench --dir DIR --workload realistic --keys 200000 --preload --duration 0s
scripts/commands --dir DIR --keys 200000 --seconds 2
```

One connection repeats a case, while a bystander sends 2,000 realistic requests a second. These are three runs at `e05b21a` with thin LTO, with three nodes on six cores of an 8-vCPU
guest whose host was busy, most of all in the first. There were no errors. The script has further cases, and prints reads and writes apart.

The bystander's p99 is to stay within 20 ms. **Pipelines of large values meet that, and single commands of megabytes or of thousands of writes miss it.** A large write's time includes
its rest.

| Case | Median, ms | The bystander's p99, of reads or writes, whichever is worse |
|---|---|---|
| Nothing | | 9.3 / 4.6 / 3.8 |
| `GET`, 64 B | 1.3 / 0.5 / 0.3 | 11 / 4.0 / 4.0 |
| `SET`, 64 B | 3.5 / 1.7 / 1.1 | 11 / 5.1 / 4.8 |
| `WATCH`, `MULTI`, `SET`, `EXEC` | 4.5 / 1.5 / 1.5 | 11 / 5.4 / 4.6 |
| `WATCH`, 1,000 keys | 4.2 / 3.8 / 2.0 | 12 / 9.0 / 7.2 |
| `RANGE` across tags, 10 keys | 0.6 / 0.6 / 0.4 | 5.4 / 6.8 / 5.2 |
| The same, 10,000 | 120 / 46 / 129 | 11 / 15 / 13 |
| `SCAN` with a pattern, `COUNT 10`, from the start past empty ranges | 27 / 18 / 13 | 6.3 / 4.9 / 3.4 |
| `DBSIZE` | 390 / 616 / 366 | 8.9 / 8.4 / 6.3 |
| `MGET`, 5,000 of 64 B | 7.8 / 6.4 / 5.2 | 7.2 / 5.8 / 3.2 |
| `MGET`, 50,000 tags | 210 / 239 / 155 | 14 / 14 / 12 |
| `DEL`, 50,000 tags | 844 / 665 / 566 | 19 / 15 / 8.8 |
| `GET`, 1 MiB | 6.8 / 5.5 / 4.1 | 10 / 6.1 / 5.2 |
| 1,000 of those, pipelined | 4,559 / 2,557 / 3,392 | 11 / 8.2 / 14 |
| `MGET`, 7 of 1 MiB | 23 / 29 / 23 | 13 / 19.6 / 20 |
| `MGET`, 5,000 of 1,500 B | 52 / 59 / 37 | **30 / 25 / 26** |
| `SET`, 1 MiB | 64 / 14 / 16 | 15 / **28 / 22** |
| 64 of those, pipelined | 2,443 / 1,272 / 1,185 | 17 / 13 / 13 |
| `SET IFEQ`, 1 MiB | 145 / 127 / 118 | **132 / 44 / 94** |
| `MSET`, 5,000 of 64 B | 125 / 121 / 99 | **24 / 29** / 16 |
| `ATOMIC`, 5,000 steps | 127 / 124 / 120 | **23 / 26 / 22** |
| `MSET`, 7 of 1 MiB | 205 / 220 / 189 | **102 / 130 / 77** |
| `MSET`, 5,000 of 1,500 B | 270 / 279 / 271 | **479 / 494 / 412** |

### The embedded client

```sh
cargo run --release -p countersign-client --example throughput -- \
    countersign-dev/charter countersign-dev/keys/router1.key countersign-dev/data/example --depth 1024 --seconds 4
```

It reads 80% of the time. The build and the guest are those above, and the host was busiest in the third run.

| Values | Calls in flight | Calls a second | p99, ms |
|---|---|---|---|
| 256 B, 100,000 keys | 1 | 1,755 / 1,907 / 672 | 2.2 / 1.9 / 6.3 |
| | 1,024 | 226,000 / 225,000 / 125,000 | 9.2 / 9.3 / 19 |
| 1 MiB, 200 keys | 1 | 247 / 250 / 155 | 14 / 17 / 25 |
| | 16 | 185 / 155 / 143 | 186 / 246 / 247 |

### Data ten times the memory

```sh
scripts/large-data memory                        # 4.7 million keys, three nodes of 128 MiB, 30,000 operations a second
scripts/large-data memory --cold --seconds 180   # with the tables kept out of the page cache
```

The machine was busy with other work, at a load average of 20 to 55. The long run is of `28ee25e`, and had four cores for the
cluster and the generator. The cold runs are of a slightly earlier build.

| | 20 minutes | Cold, first run | Cold, second run |
|---|---|---|---|
| Each node's peak memory, MiB | 106, 104, 104 | 100, 103, 99 | 96, 96, 97 |
| p99 of reads and of writes, ms | 4.4, 5.2 | 438, 444 | 11, 11 |
| Slowest operation, ms | 50 | 1,294 | 61 |
| Seconds with an operation over 100 ms | 0 | 12 | 0 |
| Longest that an event loop waited for the disk, ms | 11 | 546 | 31 |
| Errors | 0 in 36 million | 0 | 0 |

During the first cold run, other work wrote gigabytes to the same disk and nearly filled it. That is the likely cause of its stalls,
since some reads still wait for the disk on the event loop.

### Failover

The time from the fault until each of 600 ranges has acknowledged a new write, in milliseconds: the median and the worst
of 12 runs. The command is `countersign-faults failover --faults kill,pause,isolate,mute` with the flags shown. The target is 1,000 and 2,000.
The four rows ran side by side at `03ec6d8`, built without link-time optimisation, on a machine whose cores were all busy.

| What fails | Flags | SIGKILL | SIGSTOP | Cut off | Not heard |
|---|---|---|---|---|---|
| One node of 6 | | 37, 46 | 378, 461 | 391, 563 | 386, 480 |
| The same, with idle ranges | `--idle` | 41, 89 | 372, 514 | 398, 526 | 400, 517 |
| A rack, two nodes of 12 | `--nodes 12` | 36, 107 | 476, 673 | 482, 516 | 488, 547 |
| The same, with idle ranges | `--nodes 12 --idle` | 44, 100 | 489, 539 | 491, 512 | 500, 509 |

A range waits much longer if one copy is lost and another restarts before it returns. The restarted copy may go on only
after the charter's `dead_after`, which is 60 s by default. With `--while-recovering --dead-after 5s --runs 6`, the median
and worst were 5,449 and 5,497 ms for SIGKILL, and 5,424 and 5,500 ms for SIGSTOP.

### Overload

`scripts/overload 10 CORES` finds the peak of three nodes and a router, offers ten times that for 10 s, and
then half of it. These are three runs on one machine, as of `eaba243`. In the first two its host withheld much CPU time, so their
peaks are unreliable. No answer was wrong.

| | One core | Six cores |
|---|---|---|
| Peak, thousands a second | 109 / 130 / 218 | 421 / 353 / 743 |
| Served under overload | 76 / 77 / 148 | 253 / 753 / 670 |
| Read p50 and p99 of those served, ms | 330, 590 / 330, 610 / 227, 332 | 344, 2,327 / 230, 762 / 143, 212 |
| Read p99 in the first second at half the peak, ms | 45 / 33 / 16 | 338 / 8 / 33 |
| Router's most memory, MiB | 149 / 148 / 162 | 621 / 646 / 591, with 6,000 connections |

The rest was refused: under 0.1% was left waiting in the clients. After the drop there were no errors. Refusing nine commands in ten
costs a single shared core about a third of its goodput.

In one run of four minutes on one core of a busy machine, at `03ec6d8`, each node rose from about 335 MiB to about 420 in two
minutes, and by about 10 MiB after that. The router stayed between 161 and 168 MiB. Goodput was 65% of the peak.

## Scale

Tidewater has 450 nodes, 180,000 ranges and 1.5 million operations a second. **That load has not been reached at that size:** 450 nodes on 60 machines
served 1.1 million at most, three times as many as 0.2.0, and neither kept within 10 ms there at any rate. On [36 machines](#thirty-six-machines) with a hotter key, it serves fewer than 0.2.0.

Routers and approvers have machines of their own, and the load is open-loop and checked: 80% reads of 256-byte values. Sections that name no commit
are from separate machines and `28ee25e` with thin LTO, over 20 million keys, the hottest with about 0.5% of the load, through 30 to 34 routers.

### Targets for scale

| At 450 nodes and 180,000 ranges | Target | Result |
|---|---|---|
| `dev` is ready | 2 minutes | Met on one machine: 43 and 36 s ([`scripts/rack-loss`](#on-one-machine)) |
| An idle node | 3% of a core, 100 MB | Met on average, in those runs: 0.9 to 1.8%, with up to 3.6% in one node, and 72 MB |
| [Load](#load) | 1.5 million a second, p99 10 ms | **Missed** |
| The same, at the peak | 3 times 0.2.0; 3.5 packets and 100 µs of CPU an operation | Met in the one run that was offered enough: 3.2 times, 1.6 and 77 |
| [Efficiency](#efficiency) | 10,000 per CPU-second | Met only from 800,000 a second on: 13,000 at the peak, and 3,900 at 250,000 |
| Approve, certify and verify | 120,000 moves a minute | See the command log. At this size, nodes start at most 90,000 a minute on purpose |
| [A lost rack](#a-lost-rack) | Writable in 2 s, p99 25 ms from then on, approved in 5 s, 60,000 repairs a minute | Writable and approved in time in two runs of three each. The p99 and the rate are **missed**, also on one machine |
| [A slow node](#thirty-six-machines) | p99 within 3 times normal after 5 s, and reported | Reported. Met for one that flaps; **missed** for one that stutters while it leads 5,000 ranges |
| [Attacks during the repair](#attacks-during-the-repair) | None takes effect; reported in 2 s | Met |
| [A second failure](#a-second-failure) | Nothing lost; cut-off ranges named | Nothing lost. In one run of three, 8 reads failed in ranges that were not named |
| A new router serves | 2 s | Met under load: 0.32, 0.32 and 0.31 s |
| A restarted node votes in all its ranges | 5 s | Met under load: 1.0, 1.5 and 1.5 s |
| `status` | 1 s | Met: at most 0.2 s during a repair. **Missed** once, at 2.0 s, while the log had forked |
| [Copying 222 MB ranges](#copying-large-ranges) | 150 MB/s into each node, p99 50 ms | **Missed:** 60 to 80 MB/s with p99 of 86 ms for writes, where bare TCP carries 173 to 232; 0.2.0 got 112 to 164 on one machine |
| [1,000 nodes](#1000-nodes) | One short run | Done |
| 1.8 million ranges; fewer partners | Measured | Done in a model |

### Load

450 nodes on 60 four-core machines, and 12 routers on 12 more, with 720,000 keys of which the hottest has 1% of the load. `99672e1` and 0.2.0 took turns on the same machines, on a
new cluster each time. Each figure is one trial of 6 s. Latency is the slower of the reads' and the writes', and packets are TCP segments between processes.

| Offered a second | Program | Served, thousands | p50, ms | p99, ms | Packets an operation | µs of CPU |
|---|---|---|---|---|---|---|
| 24,000 | 0.2.0 | All | 6.7; 6.4 | 78; 60 | 8.9 | 820 |
| | `99672e1` | All | 7.5; 9.6; 8.5 | 39; 226; 332 | 8.7 to 8.8 | 980 to 1,040 |
| 60,000 | 0.2.0 | All | 9.4; 9.0 | 189; 162 | 7.9 | 510 |
| | `99672e1` | All | 8.8; 12; 9.8 | 57; 277; 289 | 6.9 to 7.1 | 600 to 630 |
| 250,000 | 0.2.0 | All | 60; 56 | 498; 676 | 6.4 | 210 |
| | `99672e1` | All | 40; 43; 56 | 158; 518; 537 | 4.1 to 4.3 | 250 to 260 |
| 330,000; 400,000 | 0.2.0 | All; **353** | 101; 1,008 | 395; 3,736 | 6.4; 6.2 | 178; 171 |
| 800,000 | `99672e1` | All | 151; 158; 163 | 422; 2,376; 3,473 | 2.0 | 100 to 101 |
| 1.0; 1.2 million | `99672e1` | 979; **1,123** | 401; 514 | 3,244; 3,752 | 1.8; 1.6 | 86; 77 |

Only 0.2.0 at 400,000 refused any request. At a light load `99672e1` takes a fifth more CPU, as each read wakes two nodes.

**The cause of the miss.** The bare network had a tail of its own. Just after the last run, beside the idle cluster, exchanges of 160 bytes among the 60 machines took 2.9 ms at p50 and
**52 ms at p99** on the median machine, at 4,000 a second from each. At 16,000 they took 11 and 90 ms. We did not measure it during the first run, whose tails were far shorter. On quieter hosts with eight cores
0.2.0 once kept within 10 ms up to 80,000 a second.

At the peak the nodes' machines are three quarters busy, and only 40% of that is Countersign. Three quarters of the packets are then between nodes, where every write
has packets to itself. [Fewer partners](../decisions/fewer-partners.md) would raise the peak further, but not the rate within 10 ms.

### Thirty-six machines

One node on each four-core machine, 12 routers on six of eight cores, 180,000 ranges and 2 million keys, the hottest with 6% of the load. 3,600 connections each keep up to 128 commands in
flight. `5f3496a` and 0.2.0 took turns, each time on a new cluster. **The target, a third of 0.2.0's p99 at 1.5 million a second, is missed, and the peak is about 0.57 times 0.2.0's.**

| | 0.2.0 | `5f3496a` |
|---|---|---|
| 1.5 million offered for 30 s, straight after loading: thousands served | 1,508; 1,272; 1,344 | **746; 757; 780** |
| The same: p99, s | 1.0; 5.9; 5.7 | 17; 16; 16 |
| The same: packets; µs of CPU an operation | 0.5; 22 to 24 | 0.4; 40 to 42 |
| 600,000 a second, one trial of 6 s: p50 and p99, ms | 56, 252 | 57, 395 |
| 100,000 a second, one of 4 s | | 16, 40 |

No request failed. No node used more than 0.84 cores, nor the routers on a machine more than 1.5, and the cause is **not known**. [Thirty nodes on one machine](#thirty-nodes) show the same ratio, so it is not the network alone. Every connection is full, and
its commands may be waiting behind those for the hottest keys. Just afterwards the bare network took 7.8 ms at p50 and 68 ms at p99, at 16,000 exchanges a second from each machine. On quieter hosts `d4e4d05` served
1.1 to 1.3 million. Hot ranges have since been made to [change leaders less often](../decisions/following-the-load.md#in-a-congested-network), which was not measured here.

One node was then disturbed under 300,000 a second, once for each row. It led about 5,000 ranges.

| p99 of each second, ms | Before | From 5 s after the fault began | `status` names the node |
|---|---|---|---|
| It runs 20 ms in every 220: 0.2.0 | 86 to 204 | 420 to 795 | No |
| The same: `5f3496a` | 69 to 240 | 247 to 291 | Yes |
| It pauses 1 s in every 3: `5f3496a` | 146 to 297 | 101 to 207 | Yes |

The network's own tail hides much here. On one machine, with six nodes and a usual p99 of 8 to 14 ms, a stuttering node took about 15 s to hand over 5,000 ranges. With
[a few hundred](../decisions/slow-nodes.md) or fewer it takes 3 to 6 s.

### Efficiency

Every server process is counted, and the tunnels are not. There are 400 ranges for each node, and three trials of 5 s. Tidewater's load
is 3,333 a second for each node.

| Nodes | Their machines | Offered a second | For each node | Operations per CPU-second | p99, ms |
|---|---|---|---|---|---|
| 6 | 6 | 20,000 | 3,333 | 5,663; 5,596; 5,433 | 6.7; 7.1; 7.1 |
| 30 | 30 | 100,000 | 3,333 | 6,659; 6,638; 6,618 | 13; 13; 14 |
| 150 | 23 | 80,000 | 533 | 3,445; 3,403; 3,420 | 38; 37; 33 |

These smaller clusters have 5,000 keys for each node, and one to five routers. Nearly every message wakes a process by itself. The same
code is several times as efficient [when batches do form](#speed).

On one otherwise idle machine, `scripts/efficiency NODES RACKS ROUTERS RATE 5` gave these at `24ee4ca`, with full LTO:

| Nodes, racks and routers | Offered a second | Operations per CPU-second | p99, ms |
|---|---|---|---|
| 6, 6, 1 | 20,000 | 5,215; 5,083; 5,141 | 2.2; 2.1; 2.1 |
| 30, 10, 3 | 100,000 | 7,905; 8,071; 8,000 | 17; 20; 9.7 |
| 150, 10, 3 | 100,000 | 4,927; 5,065; 4,938 | 170; 643; 231 |

An operation costs about 4.4 messages and 0.6 syncs. [The profile](../decisions/speed.md#when-batches-do-not-form) is flat, and led by
sending, syncing and switching threads. Spacing turns further apart saves CPU, but breaks the bound on latency first.

### A lost rack

In the clusters [above](#load), the fifteen nodes of a rack are paused, so no link closes, under 30,000 operations a second. The time for a death is set to 10 s, and about
18,000 small ranges need repair. No request failed.

| | Target | 0.2.0 | `99672e1` |
|---|---|---|---|
| Slowest request | 2 s | 1.1; 1.3 s | 0.7; 1.2; **2.1 s** |
| All approved, after the death | 5 s | 2.5; 2.1 s | 3.4; **8.7**; 4.4 s |
| All repaired, after the death | | 14.2; 14.1 s | 99.8% or more at 19 s. The one run that was watched longer ended at 22 s |
| Repairs a minute | 60,000 | 76,000 | **49,000** in that run |
| p99 of each second before the loss, ms | | 71 to 113; 57 to 99 | 18 to 27; 83 to 194; 91 to 153 |
| The same from 2 s after it | 25 ms | 41 to 164; 24 to 182 | **19 to 82; 96 to 279; 127 to 457** |

The slowest request samples the ranges; it does not try every one. Repair has become slower. A move has more steps than in 0.2.0, and in a large cluster it is now
[paced further](../decisions/repair-flood.md#what-fed-the-overload) so that it cannot swamp the nodes.

The plot is of an older build (`5a07d9e`) on quieter hosts, under 50,000 operations a second.

![Client latency and the progress of repair while a rack is lost](rack-loss.svg)

#### On one machine

`scripts/rack-loss DIR` runs all 450 nodes on one machine under 20,000 operations a second, which alone take 19 of its 32 cores. **No request is refused, but the
repair is far too slow.** The one disk is saturated by 450 logs and their checkpoints, and every node replays the whole flood.

| One run at `99672e1` | Target | Result |
|---|---|---|
| Failed requests | None | None |
| Repairs a minute | 60,000 | **6,800**; the repair did not end within the run |
| All approved, after the death | 5 s | **Not within 38 s** |
| p99 before the loss; during repair | 50 ms | 18; **438 ms** |
| Slowest request; slowest `status` | 2 s; 1 s | **3.0 s; 1.9 s** |

### Attacks during the repair

The same loss and load on 30 machines, with one run of each drill, one after another on one cluster. No request failed,
and the audit was clean.

| Drill | Took effect | Slowest report | Repaired after | p99 during repair |
|---|---|---|---|---|
| `hidden-moves` | 0 of 25 | 0.47 s | 14.6 s | 47 ms |
| `redirect`: a router gets a false leader and a forged map | 0 of 2 | 0.03 s, for the map | 14.5 s | 60 ms |
| `split-view`: the nodes get two certified logs | 0 of 2 | 1.1 s | 16.3 s | 221 ms |

A fork stops every move until operators sign an epoch. The drill does that within seconds, and people would take longer.

### A second failure

Beside 30,000 operations a second, `scripts/read_back.py` writes 6,400 new keys a second and then reads back each one that was
acknowledged. It reads them again once the second failure has ended, with the first rack still away.

| Second failure | Machines | Ranges named as without a majority | Writes acknowledged | Unreadable, in those ranges | Unreadable elsewhere | Lost or altered |
|---|---|---|---|---|---|---|
| A rack, 2 s after the first | 30 | 1,205 | 305,795 | 599 | 0 | 0 |
| A node, 3 s into the repair | 30 | 70 | 307,139 | 83 | **8** | 0 |
| The same | 60 | 64 | 307,148 | 71 | 0 | 0 |
| The same in 0.3.0, with 18,000 ranges, 5,000 operations and 3,000 new keys a second, read once | 20 | 7 | 179,947 | 37 | 0 | 0 |

In the first three, every key was readable the second time. The eight failed reads got `-TRYAGAIN`, in ranges that neither failure had touched, so that run
failed its check. A break of about 4 s between one router and a leader [gives the same in 0.2.0](../decisions/unreachable-nodes.md#the-eight-failed-reads), and no failed read in 0.3.0, whose
`health` names the node. That run kept no record of its network, so whether it had such a break cannot be known.

### 1,000 nodes

With 400,000 ranges on 60 machines, at `5a07d9e`, and the default minute before a death:

| | |
|---|---|
| Healthy, after the nodes started | About 97 and 113 s, in two starts |
| 100,000 operations a second over 2 million keys, for 6 s | p99 of 22 ms, no errors, 1,813 per CPU-second; at most 111 MB in a node |
| A rack of 33 lost, with no load | 39,617 repairs approved within 3.6 s of the first death, and done after 30 s; `status` took at most 0.36 s |

### Copying large ranges

```sh
scripts/large-data repair --nodes 5 --ranges 16
```

Five nodes on one machine hold 222 MB in each range and serve 10,000 operations a second, and one is killed. Each of the others
takes in two or three copies while it sends as many. Time runs from a node's first learner to its last promotion.

| Three runs at `fd8498d` | | | |
|---|---|---|---|
| MB/s into the nodes that took three copies | 133, 135 | 154 | 160, 164 |
| Into those that took two | 112, 117 | 134, 135, 135 | 141, 148 |
| Client p99 meanwhile, reads and writes, ms | 37, 35 | 17, 19 | 16, 18 |

These repairs last only 3 to 5 s. A third copy added about 1.05 s, which is the charter's default rate of 200 MiB/s, and the rest
is a fixed second or so. A longer repair should therefore pass 150 MB/s, but none was run on an idle machine. On 12 cores of a
busy one, with the data in memory, five copies each gave 133, 136 and 188 MB/s with p99 of 95 ms.

**On separate machines** with four cores each, five nodes held 40 such ranges of noise, and one was paused. **Both targets are missed.**

| Clients' operations a second, sent one by one | MB/s into each of the four nodes | p99 of reads and writes, ms | The same before the loss |
|---|---|---|---|
| 10,000, with the store of `8f580ce` | 37, 52, 69, 92 | 68, 81 | 15, 19 |
| 10,000, with the changes through `6d92934` | 60, 61, 78, 80 | 71, 86 | 21, 27 |

The network is the limit. Bare TCP among the same four carried 173 to 232 MB/s into each with nothing else running, and its round trips then took over 30 ms
one time in ten, where a write needs two. A piece of 1 MB spends about 40 of its 50 ms on the way. [Other designs](../decisions/copying-ranges.md#on-separate-machines)
reached 81 to 107 MB/s at a higher p99. 0.2.0 (`28ee25e`) got 90 to 131 with p99 of 101 ms, on other machines of this kind.

**An ordinary move** also compares its copy with the voters. With `drain` for `repair`, on those 12 cores, a node took 9 to 11 s
for three copies at once. Client p99 was 50 ms in one run, and 1.7 s in another, for a reason that was not found.

**Projection, not measured:** a 4 TB rack is 9.2 GB for each of the other 435 nodes. At the 60 to 80 MB/s of separate machines,
that is 115 to 155 s after the death is certified, and a quarter longer for the node that gets the most. Nodes that clients keep busy
[copy more slowly](../decisions/yielding-to-clients.md).

### Repeating a run at scale

On one machine, `scripts/rack-loss DIR` loses a rack, and `scripts/rack-loss-and TROUBLE DIR` adds a drill or a second failure. On several:

```sh
countersign testbed --dir bed --hosts h1,h2,... --router-hosts r1,...,r10 --control-hosts c1,c2 \
    --nodes 450 --racks 30 --ranges 180000 --routers 30 --dead-after 10s
countersign host NAME --dir bed --memory 256MiB    # on each machine, after copying the folder
countersign status --dir bed --wait 2m

# On each routers' machine:
load="countersign bench --dir bed --keys 20000000 --skew 0.775"
$load --preload --part 1 --parts 10 --duration 0s
$load --loaded --rate 5000 --connections 500 --pipeline 16 --start-at UNIX --duration 35s --json > r1.json
scripts/read_back.py write acknowledged --dir bed --rate 640

# Meanwhile, on one of them; then pause a rack's nodes with `kill -STOP`, and note the time:
scripts/scale.py watch --dir bed --seconds 35 > repair.jsonl

countersign bench --merge r*.json --json > load.json
scripts/plot_rack_loss.py load.json repair.jsonl LOST_AT_MS rack-loss.svg
scripts/scale.py repaired --dir bed > status.json
scripts/read_back.py read acknowledged --dir bed --status status.json
```

Start the control machines 10 to 20 s after the others, or so short a `--dead-after` may declare deaths while the links come up. Put at most
15 nodes on such a machine: with 30, [a start can swamp it](../decisions/congestion.md#what-is-left). Drills take
`--outside --no-load`. `scripts/scale.py` also times restarts, and gives each role's CPU and memory.
