# What the fixes cost in speed

No cost shows on a healthy three-node cluster. In no row is the median after the fixes (`9b2b9efe`) worse than the worst run before them (`ef283585`).

**Method.** Release builds took turns, older first, three times, on an otherwise idle 32-vCPU AMD EPYC guest with ext4. Each load ran for 15 s on a fresh
three-node `dev` cluster with default settings, on six cores. The peaks come from:

```sh
scripts/builds target/release/countersign --rounds 1 --duration 15s --client-cores 8-23 --threads 10 --loads realistic payments
```

Lone writes are `bench --reads 0 --connections 1 --pipeline 1 --threads 1`, on an empty cluster started by `scripts/systems.py`. No run had an error or a wrong answer.

| Every run | Before | After |
|---|---|---|
| Realistic peak, thousands a second | 396; 417; 444 | 438; 436; 453 |
| Its writes' p99, ms | 26.8; 25.3; 24.2 | 24.4; 23.9; 23.8 |
| Payments peak, thousands a second | 78; 82; 81 | 79; 81; 83 |
| Its writes' p99, ms | 56.6; 62.2; 63.5 | 62.7; 57.9; 71.7 |
| Lone writes' median, ms | 0.691; 0.695; 0.655 | 0.719; 0.667; 0.675 |
| Their p99, ms | 1.019; 1.039; 0.927 | 1.047; 0.955; 0.995 |

**Not shown.** The older build's own runs differ by 5 to 12%, so a smaller cost could hide, and the higher realistic peak is no proven gain.
A leader now [waits for its own sync](shut-out-proof.md), but these nodes shared one fast disk. A leader whose disk is slower than its followers' will delay writes.
That, separate machines, failover, restarts, repairs and backups were not measured, nor were the fixes that followed `9b2b9efe`.

**One cost was found elsewhere.** A new cluster of three nodes and 36,000 ranges became ready in 24 s at `80371e06`, and in 14 s at `ef283585`. That is one run of each, side by side on a
busy machine. [It has been traced since](many-ranges-start-slowly.md).
