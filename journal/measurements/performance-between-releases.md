# Performance between the releases

> **Checking.** Figures of several builds up to and after `5afc9e75`, which the manual held until the last build was measured.

No run returned a wrong answer or lost an acknowledged write. [The last build's runs](the-last-build.md) replace these.

*One machine* is an idle 32-vCPU AMD EPYC guest with 128 GiB and one ext4 virtual disk. *Separate machines* are guests with 4 or 8 vCPUs, joined by tunnels whose round trips take 2 ms or more.
Hosts differ from one run to the next, so compare only figures that stand in one table.

## Speed

On one machine, all of a system's processes share six cores. Countersign has three nodes and default settings: three synced copies, two of which work out every
answer, and TLS between processes. The load is `bench --workload realistic` on a million keys, with 80% reads, unless a row says otherwise.
The peers are stock builds of etcd 3.4.23, and of Valkey 9.1.0, which is durable here but not linearizable.

Each trial ran for 8 s on a fresh cluster, straight after loading. That is short, and a longer one may have a worse tail. The systems took turns for three rounds, and each cell gives every round.

```sh
options="--duration 8s --client-cores 8-23 --threads 10"
scripts/builds $options target/release/countersign OTHER_BUILD --loads realistic realistic@150000
scripts/peers $options --cases peak --systems valkey-batch etcd
```

These are of a release build of `e50b1de`. Where a trial ran twice in a round, the worse is shown. The host withheld some CPU in the third round.

| At peak, thousands a second | Load | Countersign | Valkey | etcd |
|---|---|---|---|---|
| Realistic traffic | `realistic` | 439; 517; 345 | 286; 300; 218 | 19, with 92 errors; 28; 22 |
| Plain 256-byte values, in 64 ranges | `plain` | 682; 885; 625 | | |
| In 15,000 ranges | `plain-15000` | 527; 565; 402 | | |
| Payments from 2,000 connections | `payments` | 92; 101; 72 | | |

In the next table each request is sent when it is due.

| Load | A second | p99 of writes, ms |
|---|---|---|
| `realistic` | 150,000 | 9.9; 7.7; 11.8 |
| | 200,000 | 11.8; 10.1; 15.3 |
| | 300,000 | 44.0; 19.6; 91.6 |
| `plain` | 325,000 | 10.0; 11.5; 13.1 |
| `payments` | 55,000 | 9.1; 9.6; 13.0 |

`scripts/build-tuned` adds about a tenth at peak. It trains on these same kinds of load, so other traffic may gain less.

Large commands hold up others: beside `MSET`s of 7 MiB, another client's p99 was 77 to 494 ms, against 4 to 9 without them (`scripts/commands`). That figure is of 0.3.0.

## Aged data

Rates fall once data outgrows memory, so size a cluster by these figures. Three nodes with 512 MiB, and as much page cache, shared five cores. Each figure is one run of `scripts/aged-data` on a shared disk, with merges in the idle CPU class and a large store merging later. [Both are now off](aged-data-against-the-release.md), and nothing has been measured since.

| Load | Thousands a second |
|---|---|
| Payments, in the second minute | 51 |
| In the tenth | 32 |
| Postings to any account, after 16.5 million ids | 24, or 7 with half the memory |
| Any key of 20 times memory, at peak | 39 |

Allow about 6,000 a second for each server core at peak, and under 2,000 for a p99 near 10 ms. A full node replays its log within 3 s of a start.

## Transfers

These are of `83a2196c`, built with `--profile counted`, on six nodes that share twelve cores. Each trial ran for 4 s, with customers drawn evenly. [The journal](transfers.md) has the command.

| Thousands a second | Load | 32 deep pipelines | 1,024 connections |
|---|---|---|---|
| Through one bank's account | `one-bank` | 38; 42; 41 | 27; 31; 29 |
| The same under one tag | `one-bank-one-tag` | 116; 130; 124 | 71; 73; 80 |
| Among 32 banks | `banks` | 35; 36; 39 | 27; 29; 27 |
| With twice the nodes and cores | `banks-twelve-nodes` | 63; 62; 61 | |
| Two customers and two banks in each | `interbank` | 19; 19; 22 | |
| Between the same two accounts | `two-accounts` | 14; 13; 15 | |

At 20,000 a second through one bank, p99 was 25 to 30 ms. If a few customers are very busy too, pipelines make 8,000 to 13,000.

## Failover

This is the time from a fault until each of 600 ranges has acknowledged a new write, on one machine, as the median and the worst of 12 runs.

```sh
cargo run --release -p countersign-faults -- failover --faults kill,pause,isolate    # and --nodes 12
```

| What fails | Killed, ms | Paused, ms | Cut off, ms |
|---|---|---|---|
| One node of 6 | 37, 46 | 378, 461 | 391, 563 |
| A rack, two nodes of 12 | 36, 107 | 476, 673 | 482, 516 |

That build did not wait to [leave a node out](../../docs/operate/outages.md#leaving-a-node-out). With that wait, a killed node costs about 0.1 s: the slowest requests of [three runs](../decisions/waived-leases.md#results) of `scripts/node-loss` took 117, 92 and 45 ms.

## Three sites

Medians for one client, in debug builds on a busy machine, from `countersign-faults distance`. With 5 ms, every range took a write within 0.7 s of a site's loss (`failover --sites-apart 5ms --nodes 12`).

| Round trip between sites | Read | Write | Payment across tags |
|---|---|---|---|
| None | 0.1 ms | 6 ms | 10 ms |
| 5 ms | 6 ms | 17 ms | 35 ms |

## Scale

The design is for 450 nodes, 180,000 ranges and 1.5 million operations a second. **That load is served at that size, but some requests fail.** [One run](450-nodes-again.md) had 150 five-core machines for the nodes, small ranges, and 256-byte values with 80% reads. Their virtual network was nearly full.

| What | Result |
|---|---|
| Reads, in the best 10 s | p50 134 ms and p99 640 ms. The bare network's were 15 and 79 |
| A rack is cut off | 18,239 of the next 60 million requests failed. The slowest took 4.1 s |
| Its 18,000 repairs, from the death | 99.8% were done in 11 s, and all in about 30 s |
| A snapshot | 2.6 s with no load. Under that load it was refused, and so were half of the transfers that we added |
| Harmful moves hidden among repairs, in an earlier run on 30 machines | None of 25 took effect, and each was reported within 0.5 s |
| A second rack or node fails during the repair, in four runs on 20 to 60 machines | No acknowledged write was lost. In one run, 8 reads failed outside the ranges that `status` named |
| Copying ranges of 222 MB, with five nodes on five cores (`scripts/cold-repair`) | 131 MB/s into a node that takes four at once. Write p99 rose from 4 ms to 49, or on twelve cores from 2 to 10 |

**1,000 nodes with a million ranges lost no write, but did not serve well.** In [one run](1000-nodes.md) at 260,000 operations a second, 1 request in 1,000 failed, p99 was 2.9 s, and a rack's 75,000 repairs took up to 195 s. Offered 3 million, they served 680,000.

[`scripts/full-size`](../../scripts/full-size/README.md) repeats such a run.

## Single parts

[The journal](../decisions/fine-points.md#single-parts) has the commands and past figures for backups, snapshots, the store and the command log.
