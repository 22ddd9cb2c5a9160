# The last build, against `5afc9e75`

> **Speed and scale.** On aged data it serves 1.3 to 2 times as much as the release, and on data in memory 0.7 to 0.9. Both builds failed some requests under minutes of payments at peak.

Both are release builds, on a 32-vCPU AMD EPYC guest with one virtual disk, which ran nothing else. The new build encrypts its data, and the release does not. The new generator drove both, and no answer was wrong. Every run is shown.

## Aged data

This is `d1de75ed`. The set-up and loads are those of `scripts/aged-data`: three nodes and a router on five cores, with each node's page cache limited by a cgroup. To save time, each build kept its folder between runs.

- **Payments** ran on four clusters at once, two of each build, on separate cores and one disk.
- **Postings** took turns on the folders that the first pair left, after about 18 million payments in the new build and 14 million in the release. Each run restarted the nodes with 256 MiB, warmed up for 8 s, and took 10 s.
- **Cold keys** took turns, alone on the machine. Each run restarted the nodes with 256 MiB on 19 million keys, and spent 10 s on warming up, on the peak and on each rate. Those rows are 5.5 GB, and 2.2 GB on a node's disk.

| Thousands a second, unless marked | `5afc9e75` | Now | Target |
|---|---|---|---|
| Payments: the first 8 s | 42.5; 47.6 | 43.2; 36.8 | |
| Minutes 1 to 10, one cluster | 43.4, 38.7, 36.6, 33.2, 33.6, 31.7, 30.8, 28.9, 26.5, 25.7 | 46.9, 44.3, 41.5, 45.8, 45.6, 45.7, 41.2, 37.0, 36.6, 39.7 | 47, and level: missed |
| The other | 43.4, 39.6, 36.1, 33.3, 30.7, 28.9, 30.9, 29.0, 26.2, 26.9 | 46.8, 48.6, 48.5, 45.0, 43.8, 44.4, 45.5, 38.4, 36.6, 38.1 | |
| Minute 10 against the first 8 s | 60%; 57% | 92%; 104% | 80%: met |
| Against the best minute, which is fairer | 59%; 62% | 85%; 78% | |
| Write p99 in minute 10, ms | 268; 274 | 128; 130 | |
| Nodes' µs for each then | 155; 146 | 92; 96 | |
| **Failed requests** | 3,259 in minute 10; none | 5,910, 9,934 and 9,678 in minutes 7 to 9; 4,000 in minute 8 | |
| A node's most memory, MiB | 503; 488 | 487; 466 | 512 |
| Postings with 256 MiB | 11.7; 11.2; 10.3 | 25.6; 21.7; 19.5 | 30: missed |
| Their p99, ms | 135; 150; 166 | 64; 102; 90 | |
| Nodes' µs for each | 440; 466; 503 | 192; 224; 244 | |
| A node's most memory, MiB | 183; 182; 178 | **259**; 199; 210 | 256 |
| Cold keys: the peak | 45.0; 47.0; 51.7 | 60.9; 64.3; 63.3 | |
| The worse of reads' and writes' p99 at 10,000, ms | 3.3; 2.5; 2.6 | 2.0; 2.0; 3.0 | |
| At 20,000 | 9.1; 5.8; 6.2 | 4.4; 4.5; 4.5 | |
| At 30,000 | 28.4; 14.2; 11.6 | 9.5; 7.9; 9.3 | |
| At 40,000 | 176; 26.9; 20.1 | 11.8; 14.7; 20.2 | 10: missed |
| Write p99.9 at 10,000, the design's rate for three nodes, ms | 4.4; 3.7; 3.6 | 2.7; 3.2; 4.2 | 10: met, but 10 s may hold no checkpoint |

**The failed requests are not traced.** The run did not keep their errors. The counts are near multiples of the 2,000 connections, and those minutes lost several seconds' work, so we infer that a busy range or a node stood still for seconds. It began after 16 to 20 million requests, in both builds.
We first guessed a full disk, but the tables took 44 GB of 78. The busiest range splits at about that time, yet five such splits with data in memory held no write over 0.25 s. One cluster on ten cores, built just before `d1de75ed`, then served 21 million requests with none failed and no write over 0.33 s. Four clusters' merges on one disk remain a suspect.

## Data in memory

This is `0dae5f2e`, with the loads of `scripts/builds`: three nodes on six cores, and 30 s on a fresh cluster for each figure. The builds took turns. The rows from "Only writes" on ran meanwhile on other cores, with their files in memory. A second cluster has cost a peak up to a quarter before.
Each round tried two fixed rates, and stepped up after one that held and down after one that did not.

**The host was crowded from late in the second round.** The guest waited 3, 2 and 1,595 s for cores in the release's rounds, and 9, 623 and 1,094 s in the new build's. So only the first two of each three figures compare the builds.

| | `5afc9e75` | Now | Target |
|---|---|---|---|
| Mixed traffic: the worse p99 at 130,000 a second, ms | -; -; 88 | 8.9; 8.1; 140 | |
| At 150,000 | 9.8; 8.9; 4,948 | 12.0; 10.2; 39 | Twice the release's rate. It is about 0.85 |
| At 180,000 | 12.6; 10.9; - | | |
| Its peak, thousands a second | 373; 400; 103 | 289; 332; 217 | |
| Payments: p99 at 37,000 | 8.4; -; 537 | 7.6; 8.3; 97 | |
| At 45,000 | 23.8; 9.5; 2,458 | 15.2; 10.6; 2,007 | Twice. It is 0.8 to 1 |
| At 55,000 | -; 11.8; - | | |
| Their peak | 68; 71; 56 | 80; 79; 45 | |
| Only writes: the peak | 287; 306; 108 | 230; 249; 177 | |
| CPU for each, µs | 16.7; 15.2; 24.0 | 19.3; 17.9; 21.8 | 8 |
| Plain values: the peak with 64 ranges | 702; 726; 139 | 489; 502; 398 | No fall. It is 0.69 |
| With 1,200 | 545; 581; 277 | 408; 426; 255 | 0.9 of that. It is 0.84 |
| With 15,000 | 391; 439; 257 | 286; 297; 114 | 0.75. It is 0.59 |
| 30 nodes on eight cores (`scripts/cold-links`): p99 at 17,000 | 4.2; 2.6; 158 | 4.6; 4.8; 44 | |
| At 25,000 | 5.0; 4.3; 21 | 6.0; 5.9; 53 | Twice. Neither limit was reached |
| CPU for each there, µs | 257; 254; 284 | 275; 275; 294 | |

**None of these targets is met.** [A leaner write](../decisions/a-leaner-write.md#what-bounds-it) says what bounds them.

The peers ran for 10 s after each of the new build's rounds, on the same cores but alone on the machine, which favours them. The skeleton knows only plain values.

| | Peak, thousands a second | The worse p99, ms |
|---|---|---|
| Durable Valkey 9.1.0, mixed traffic | 275; 292; 220 | 8.4; 11.1; 14.7 at 20,000 |
| The protocol's skeleton | 1,017; 1,043; 940 | 6.5; 10.2; 9.0 at 600,000 |

## Transfers

`scripts/transfers --duration 15s` on `0dae5f2e`, alone on the machine. Only the first round had a quiet host. No request failed.

| | Thousands a second | Result | Target |
|---|---|---|---|
| Through one bank, against one tag, in pipelines | 51; 38; 55 against 144; 124; 155 | 0.35; 0.30; 0.35 | 20,000: met. 0.5: missed |
| One by one | 36; 34; 37 against 98; 90; 78 | 0.37; 0.38; 0.47 | The same |
| p99 at 20,000, from 128 connections | | 13.1; 21.2; 29.7 ms | 10: missed |
| From 1,024 | | 17.0; 78.3; 21.2 ms | |
| Among 32 banks, against the outbox, in pipelines | 49; 36; 40 against 67; 53; 65 | 0.72; 0.68; 0.61 | 2: missed |
| One by one | 33; 25; 31 against 47; 40; 43 | 0.72; 0.62; 0.71 | |
| Twelve nodes against six | 65; 64; 55 against 44; 40; 36 | 1.48; 1.62; 1.51 | 1.8: missed |

## Failures

Each is one run of `0dae5f2e`, and the release did not run.

| Command | Host | Result |
|---|---|---|
| `NODES=210 scripts/rack-loss` | Quiet | No request failed, and the slowest took 1.65 s. 8,407 repairs took 13.4 s. p99 was 8.3 ms before, and 1,004 in the repair |
| `scripts/cold-repair --ranges 14 --seconds 35`, on twelve cores | Crowded | 82 and 77 MB/s into nodes that took three copies, and 38 and 27 into those that took one. 16.9 ms of CPU for each MB. Write p99 went from 17 ms to 49. **All three targets are missed.** [An earlier build on a quiet host](../decisions/clients-during-a-repair.md) copied at 190 MB/s, and this run cannot tell the host from the build |
| `countersign-faults failover --runs 6` | Crowded in that round | A kill: 15, 20, 23, 25, 27, 29 ms. A pause: 468, 492, 495, 516, 537, 742 ms |

Expiry, a full node's restart, restores, the feed, three sites and etcd were not measured again.
