# What the fixes cost in speed

> **Speed and scale.** Peaks and lone writes, before and after the fixes.

On a healthy three-node cluster, the realistic peak is about a tenth lower after the fixes (`d6161bec`) than before them (`ef283585`). Its p99s and its CPU for each operation are about a tenth higher.
In those four rows, every run after the fixes is worse than every run before them. Payments and lone writes show no cost.

**Method.** Release builds took turns, older first, three times with no warm-up run, on an otherwise idle 32-vCPU AMD EPYC guest with ext4, whose host had other tenants.
Each load ran for 15 s on a fresh three-node `dev` cluster with default settings, on six cores. Each build was driven by its own generator. The peaks come from:

```sh
cargo build --release --locked -p countersign
scripts/builds target/release/countersign --rounds 1 --duration 15s --client-cores 8-23 --threads 10 --loads realistic payments
```

Lone writes are `bench --workload values --reads 0 --connections 1 --pipeline 1 --threads 1`, on an empty cluster started by `scripts/systems.py`. No run had an error or a wrong answer.

| Every run, in order, with the median in bold | Before, `ef283585` | After, `d6161bec` |
|---|---|---|
| Realistic peak, thousands a second | 436; **434**; 427 | 387; **391**; 411 |
| Its reads' p99, ms | 24.7; **24.1**; 23.9 | 26.8; **26.6**; 25.7 |
| Its writes' p99, ms | 25.0; **24.4**; 24.2 | **27.0**; 27.1; 26.0 |
| Its servers' CPU for each operation, µs | 11.4; **11.5**; 11.6 | 12.8; **12.7**; 11.9 |
| Payments peak, thousands a second | 75; 80; **79** | **82**; 83; 74 |
| Its reads' p99, ms | 99.8; **88.1**; 81.9 | **87.6**; 82.9; 88.1 |
| Its writes' p99, ms | 69.1; **63.5**; 56.1 | 54.8; **55.3**; 60.4 |
| Its servers' CPU for each operation, µs | 71.3; 65.9; **66.7** | **63.6**; 63.1; 71.0 |
| Lone writes' median, ms | 0.739; **0.711**; 0.679 | **0.691**; 0.691; 0.731 |
| Their p99, ms | 1.111; **1.019**; 0.955 | 0.987; **1.011**; 1.087 |

**Noise.** Three runs fix the size of the cost only roughly: turn by turn, the realistic peak was 11%, 10% and 4% lower. We did not look for the cause.
An earlier comparison, at `f25a5df5`, showed no cost (391,000 a second against 390,000), but the older build's own runs then differed by 26%, so it does not show that the cost came later.
In every row of payments and lone writes the two builds' runs overlap, so the better medians there are no proven gain. The slowest lone write took 22.5 ms, in the newer build's third run, against at most 7.3 in the other five.

**Not measured.** A leader now [waits for its own sync](../bugs/replication/shut-out-proof.md), but these nodes shared one fast disk. A leader whose disk is slower than its followers' will delay writes.
That, separate machines, larger clusters, fixed rates, overload, failover, restarts, repairs and backups were not measured, nor were the fixes that followed `d6161bec`.

**Another cost was found elsewhere,** and was not measured again at `d6161bec`. A new cluster of three nodes and 36,000 ranges became ready in 24 s at `80371e06`, and in 14 s at `ef283585`.
That is one run of each, side by side on a busy machine. [It has been traced since](../bugs/disks/many-ranges-start-slowly.md).
