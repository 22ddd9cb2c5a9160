# The last build against the release

> **Speed and scale.** `d9361695` in turns with the release, `99e6cc69`. A cell stays near 10 ms at 130,000 a second, where the release did at 60,000, and a pool of connections is served 1.7 to 1.9 times as fast. **No target is met.** The host was busy for half of the runs, and payments gain clearly only in the quiet pair.

## Method

Both were release builds, on a 32-vCPU AMD EPYC guest that ran nothing else. They took turns, three runs each, the release first. The new build's generator and scripts drove both, and no answer was wrong. `scripts/builds` reported no failed request.

```sh
ulimit -n $(ulimit -Hn)
b() { COUNTERSIGN=NEW scripts/builds PROGRAM --rounds 1 --duration 3s --loads "$@"; }
memory="--keys 300000 --server-cores 0-11 --client-cores 16-23 --dir /dev/shm"
b cell@60000,75000,105000,130000,160000 $memory
b cell-realistic@100000,130000,160000,200000 $memory
b realistic@100000,150000,190000,240000
b pool
b realistic
b one-client
b one-bank --flags="--distribution=uniform --connections=1024 --pipeline=1"
b one-bank --flags=--distribution=uniform
b one-bank@5000,10000,20000 --flags=--distribution=uniform
b interbank --flags=--distribution=scrambled
b banks --flags=--distribution=scrambled
```

**The host was not quiet throughout.** In each run of about 150 s, the guest's cores waited this long for the host's, in all: 12; 1; 202 s for the release, and 6; 46; 84 s for the new build. So only the first pair is both quiet and even. The second favours the release, and the third the new build.

## Beside the targets

Rates are thousands a second. Semicolons separate the three runs.

| | Release | New | Target | |
|---|---|---|---|---|
| 16 nodes on 12 cores: the highest rate tried that kept p99 within 10 ms | 60; 60; none | none; 130; none | 210 | Missed. The first run took 10.2 to 10.5 ms at 60, 75 and 130 |
| The same with `realistic` | 130; 100; none | 200; 100; none | 240 | Missed. The first run took 11.8 ms at 160 |
| Three nodes on six cores and a disk | 100; 100; none | 190; none; none | 300 | Missed |
| There, the peak of `pool` | 103; 102; 76 | 199; 195; 129 | 300 | Missed |
| Transfers through one bank: the peak of 1,024 connections | 22.7; 24.0; 15.8 | 31.4; **18.4**; 18.1 | 44 to 58 | Missed |
| The same in pipelines | 29.7; 28.5; 25.0 | 43.0; **26.4**; 28.9 | 44 to 58 | Missed |
| The same within 10 ms | none of 5, 10 and 20 | 5; none; none | Twice a rate under 10 | Not shown |
| Pipelined payments of four legs among skewed customers | 9.0; 8.5; 6.0 | 14.8; 9.9; 10.6 | Four times the release | Missed: 1.2 to 1.8 times |
| Of two legs | 15.8; 15.1; 10.7 | 21.4; **13.3**; 14.4 | Four times the release | Missed: 0.9 to 1.4 times |
| Three nodes' pipelined peak with `realistic` | 309; 337; 257 | 373; **321**; 258 | | |
| One lone client | 2.2; 2.3; 2.0 | 2.3; **1.7**; **1.9** | | |

For each server core, the cell's 130,000 is 10,800 a second, against the release's 5,000 and a target of 17,500.

## Every p99

Each is the worse of reads and writes, in ms. Brackets give the thousands served, where that was over 2% short. Bold is where the new build was worse than its pair.

| Load | Thousands offered | Release | New |
|---|---|---|---|
| `cell` | 60 | 9.5; 6.2; 33.8 | **10.5**; **7.3**; 13.9 |
| | 75 | 14.9; 12.5; 33.0 | 10.2; 7.9; 14.6 |
| | 105 | 17.9; 20.2; 32.4 | 12.5; 10.1; 15.7 |
| | 130 | 24.7; 20.2; 28.3 | 10.3; 9.6; 18.9 |
| | 160 | 27.8; 26.4; 35.1 | 12.2; 15.6; 22.4 |
| `cell-realistic` | 100 | 8.3; 6.8; 15.4 | 5.1; 6.8; 11.5 |
| | 130 | 7.7; 14.4; 23.2 | 4.3; **28.3**; 12.2 |
| | 160 | 15.9; 21.8; 38.9 | 11.8; **50.9**; 32.6 |
| | 200 | 21.4; 20.2; 38.1 | 9.6; **37.1**; **733 (171)** |
| `realistic` | 100 | 7.1; 6.7; 11.1 | 6.4; **198**; **14.6** |
| | 150 | 12.3; 11.8; 13.3 | 7.7; 10.2; **13.4** |
| | 190 | 155 (185); 13.1; 40.4 | 10.0; 11.8; **146** |
| | 240 | 23.9; 50.7; 245 (232) | **75.8**; **67.1**; **799 (191)** |
| | Pipelined peak | 30.7; 28.4; 36.6 | 26.6; **32.8**; 36.6 |
| `pool` | Peak | 37.6; 42.0; 50.9 | 25.1; 26.5; 40.7 |
| `one-client` | | 1.5; 1.6; 2.1 | **1.6**; **2.8**; 2.1 |
| `one-bank` | 5 | 11.7; 11.5; 36.1 | 8.4; **23.9**; 19.6 |
| | 10 | 40.7; 26.5; 159 | 11.3; **46.8**; 39.2 |
| | 20 | 117; 63.5; 950 (16.6) | 42.2; **160**; 91.6 |
| | Peak of 1,024 connections | 75.8; 74.2; 105 | 51.5; **85.5**; 87.6 |
| | Pipelined peak | 203; 206; 246 | 142; **220**; 203 |
| `interbank` | Pipelined peak | 754; 692; 1,090 | 363; 561; 492 |
| `banks` | Pipelined peak | 502; 557; 688 | 393; **729**; 553 |

## Where the new build is worse

- **Three nodes at 240,000 a second have a worse p99 in all three pairs,** the quiet one too. In the third the new build fell behind, as did the cell under `realistic` at 200,000, although the release had the busier host.
- The cell at 60,000 is 1 ms slower in the first two pairs.
- Under `realistic` the cell spends more CPU on an operation: at 100,000, 64; 66; 74 µs against 56; 53; 60.
- One trial of three nodes at 100,000 stalled, with a p99 of 198 ms. It was not traced.
- In the second pair most payments and the lone client are slower. The host was busy for the new build only, which may explain it, but these runs cannot show that.

## A rack's loss under load

`COUNTERSIGN=PROGRAM scripts/peers --rounds 1 --duration 2s --systems countersign-6 --cases rack-kill` ended each of those runs. It kills one of six nodes at 70% of the peak that it has just measured, so the offered rates differ. Each build used its own generator. The last three rows cover the time from 2 s after the kill until the repair ends.

| | Release | New |
|---|---|---|
| Offered, thousands a second | 191; 140; 100 | 180; 71; 176 |
| Seconds until every range is whole | 8.1; 6.8; 7.1 | 6.8; **13.6**; **9.2** |
| Served | 148; 141; 101 | 179; 72; 138 |
| p99, ms | 2,474; 3,785; 524 | 342; 201; **2,621** |
| Failed requests | 0; 0; 0 | 0; 0; 0 |

In the new build's second run the load ended before the repair did.

`NODES=90 RACKS=15 scripts/rack-loss DIR 50000` ran on the new build only, on another guest. It pauses six nodes, with `dead_after` at 10 s. The guest's cores waited 699; 743; 557 s for the host's in these runs of 107 s, so the latencies say little.

| | |
|---|---|
| Failed requests, of 2.7 million, and wrong answers | None, in each run |
| The slowest request, s | 3.6; 3.2; 1.4 |
| Seconds from the pause until the rack is seen dead | 11.3; 11.0; 10.7 |
| Until every range is whole, after about 7,200 repairs | 23.6; 22.6; 20.0 |
| p99 before the loss, ms | 135; 174; 98 |
| During the repair | 2,228; 2,097; 594 |

The time until every key is writable was not measured by itself. No write failed, so the slowest request bounds it for the keys that were written.

## Against the baseline

[The baseline](baseline.md), `6642a10`, took turns with the new build on that second guest, under the new generator:

```sh
flags="--rounds 1 --threads 4 --client-cores 8-15 --duration 3s --workload values --cases peak writes"
scripts/peers $flags --systems baseline-3 --baseline PROGRAM
scripts/peers $flags --systems countersign-3
```

| Pipelined | Baseline, thousands a second | New | Ratio of medians | Baseline's write p99, ms | New |
|---|---|---|---|---|---|
| Peak | 271; 267; 277 | 386; 297; 378 | 1.39 | 28; 28; 28 | 20; 28; 22 |
| Writes only | 158; 158; 162 | 175; 171; 182 | 1.11 | 42; 52; 47 | 36; 36; 34 |

The new build used more of its six cores: 4.3 to 5.2 at the peak, against 3.6 to 3.8. So it serves about as much for each core that it uses. The baseline once made 479,000 to 524,000 on another day's machine, so figures of different days do not compare.
