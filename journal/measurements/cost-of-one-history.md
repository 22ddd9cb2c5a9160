# What one history costs in speed

> **Speed and scale.** The realistic peak fell by 28%, with encryption and read leases included. The target was a tenth at most.

**The target is missed on every load that has a peak.** From `5afc9e75` to `29f00c78`, the median peak fell by 28% for realistic traffic, 23% for writes and 19% for payments.
Noise does not explain it: the new build's best run is 21%, 17% and 16% below the old build's worst. A lone client's writes have a p99 of 2.7 ms, where they had 1.6.

## Method

The two commits took turns, older first, three times with no warm-up run. The machine was an otherwise idle AMD EPYC guest with 32 vCPUs and 128 GiB, whose host had other tenants and withheld at most 0.33 s of CPU in a run of over 70 s.
Each load ran for 10 s on a fresh three-node `dev` cluster with 64 ranges and default settings, on six cores. All but `payments` began straight after a million keys had been loaded.
Each build was driven by its own generator, which checks every answer. No run had an error or a wrong answer. In each commit's checkout:

```sh
CARGO_INCREMENTAL=0 cargo build --locked --profile counted -p countersign
export COUNTERSIGN=$PWD/target/counted/countersign
scripts/builds $COUNTERSIGN --rounds 1 --duration 10s --client-cores 8-23 --threads 10 \
    --loads realistic writes payments one-client realistic@150000
```

The `counted` profile has thin LTO and 16 code units, so these are not figures of a release build.

## Every run

Runs are in order, with the median in bold. The change is that of the medians. CPU is that of all the cluster's processes, in user space plus the kernel.

| Load | Figure | Before, `5afc9e75` | After, `29f00c78` | Change |
|---|---|---|---|---|
| `realistic` | Thousands a second | 394; **429**; 471 | 293; 310; **308** | -28% |
| | p99 of reads, ms | 26.0; **24.3**; 22.1 | 34.6; **34.3**; 34.0 | +41% |
| | p99 of writes, ms | 26.4; **24.7**; 22.4 | **34.8**; 34.8; 34.6 | +41% |
| | CPU for each, µs | 9.0+3.8; **8.3+3.0**; 7.7+2.9 | 11.5+4.2; **10.7+4.2**; 10.9+4.0 | +32% |
| `writes` | Thousands a second | 293; **301**; 340 | 243; 206; **232** | -23% |
| | p99 of writes, ms | **23.6**; 24.1; 22.3 | **30.1**; 34.0; 29.6 | +28% |
| | CPU for each, µs | 13.1+3.2; **12.7+3.1**; 11.2+2.9 | 14.2+3.3; 16.6+3.7; **14.6+3.3** | +13% |
| `payments` | Thousands a second | **85**; 83; 88 | 68; **69**; 70 | -19% |
| | p99 of reads, ms | **83.5**; 113.2; 76.8 | **216.1**; 187.4; 243.7 | +159% |
| | p99 of writes, ms | **51.2**; 51.5; 48.1 | 53.2; 63.2; **57.3** | +12% |
| | CPU for each, µs | **38.8+23.0**; 40.0+22.8; 37.8+21.8 | **48.3+23.5**; 47.3+24.7; 46.3+22.6 | +16% |
| `one-client` | Thousands a second, rounded | 3; 3; 3 | 2; 2; 2 | |
| | p99 of reads, ms | 0.6; 0.6; 0.6 | 0.7; 0.7; 0.7 | +0.1 ms |
| | p99 of writes, ms | 1.5; **1.6**; 1.6 | 2.6; **2.7**; 2.8 | +1.1 ms |
| | CPU for each, µs | 173+227; **174+240**; 170+252 | 211+243; 201+272; **223+243** | +13% |
| `realistic@150000` | Thousands a second | 150; 150; 150 | 150; 150; 150 | |
| | p99 of reads, ms | **7.6**; 7.3; 8.4 | **11.9**; 12.2; 11.8 | +57% |
| | p99 of writes, ms | **9.1**; 8.7; 10.0 | 13.8; 14.3; **13.9** | +53% |
| | CPU for each, µs | **13.2+15.0**; 13.2+15.3; 13.4+14.6 | **14.4+14.8**; 15.3+14.6; 14.7+14.5 | +4% |
| Loading, before `realistic` | Seconds | 5.2; **3.3**; 3.0 | **4.7**; 4.6; 4.7 | +42% |

## What the figures include

They compare two whole commits, so **they do not say what one history costs by itself**. These pages give what is known of each part:

| Change | Measured elsewhere |
|---|---|
| [One history](../decisions/one-history.md#cost): a hash for each entry, the accounts, two more messages for a write, and a leader that syncs before its followers | 19% more instructions for mixed traffic, with the leases and the locks included |
| [Read leases](../decisions/read-leases.md#cost) | 12% more instructions for a warm read |
| [Encryption at rest](../decisions/encryption-at-rest.md#cost), which `dev` turns on | At the realistic peak, -11% and -17% in turns, and nothing side by side |
| [The hooks of transactions](../decisions/transactions.md#cost), which commands pass even when no lock is held | Only counted in instructions |

`29f00c78` still encrypts with `ring`. The faster library came just after it, in `b6077897`.

## Where to look next

Nothing was profiled, so the causes here are guesses. [A later page](where-the-speed-went.md) tests them.

- **The new build leaves more of its cores idle.** Rate times CPU gives 4.2 busy cores of six under `writes`, where there were 4.8, and 4.6 under `realistic`, where there were 5.0. So about half of the loss for writes is waiting and not work. The generator keeps a fixed number of requests in flight, so a second sync in a write's path would have that effect. It would also explain the lone write's extra millisecond. More requests in flight would test this.
- **Realistic traffic lost more than writes did**, though four fifths of it are reads, and its CPU rose by 32% where the instructions rose by 19%.
- **The slowest reads of `payments` take 2.6 times as long**, while its writes changed little. A count of the reads that wait for a write, or go through the log, would show whether those are the cause.

## Release builds

The same method, with `cargo build --release` and 15 s for each load, compared `5afc9e75` with `95bdb3f6`, which encrypts with `aws-lc-rs`. These runs vary too much to show whether that library gains anything.

| Load, thousands a second | Before | After | Change of the median |
|---|---|---|---|
| `realistic` | 366; 386; 494 | 264; 348; 300 | -22% |
| `payments` | 90; 71; 95 | 64; 64; 77 | -29% |

The median p99 of the payments' reads went from 78 to 204 ms.
