# What the fixes cost in speed

No cost shows on a healthy three-node cluster. In no row is the median after the fixes (`f25a5df5`) worse than the worst run before them (`ef283585`).
The runs are noisy, though: a cost of a tenth could hide in them.

**Method.** Release builds took turns, older first, three times with no warm-up run, on an otherwise idle 32-vCPU AMD EPYC guest with ext4, whose host had other tenants.
Each load ran for 15 s on a fresh three-node `dev` cluster with default settings, on six cores. Each build was driven by its own generator. The peaks come from:

```sh
cargo build --release --locked -p countersign
scripts/builds target/release/countersign --rounds 1 --duration 15s --client-cores 8-23 --threads 10 --loads realistic payments
```

Lone writes are `bench --workload values --reads 0 --connections 1 --pipeline 1 --threads 1`, on an empty cluster started by `scripts/systems.py`. No run had an error or a wrong answer.

| Every run, in order, with the median in bold | Before, `ef283585` | After, `f25a5df5` |
|---|---|---|
| Realistic peak, thousands a second | 343; 432; **390** | **391**; 340; 398 |
| Its reads' p99, ms | 31.2; 24.6; **26.5** | 26.4; 30.8; **26.6** |
| Its writes' p99, ms | 31.6; 24.8; **26.8** | 26.6; 31.4; **26.9** |
| Its servers' CPU for each operation, µs | 14.5; 11.5; **12.6** | **12.7**; 14.5; 12.4 |
| Payments peak, thousands a second | 82; 74; **80** | **81**; 72; 85 |
| Its reads' p99, ms | **90.1**; 84.5; 102.4 | 91.6; **91.1**; 74.8 |
| Its writes' p99, ms | 79.9; 62.0; **69.6** | 67.6; **60.4**; 59.9 |
| Its servers' CPU for each operation, µs | 63.2; 72.0; **65.1** | **65.0**; 72.6; 62.3 |
| Lone writes' median, ms | 0.739; **0.683**; 0.671 | **0.687**; 0.739; 0.679 |
| Their p99, ms | 1.055; 0.959; **0.999** | **1.007**; 1.207; 0.983 |

**Noise.** The older build's own runs differ by 26% in the realistic peak, 11% in the payments peak and 10% in the lone writes' median. So the lower p99 of the payments' writes is no proven gain.
The newer build's second run had the lowest of both peaks and the highest p99 of lone writes. We did not look for the cause.

**Not measured.** A leader now [waits for its own sync](shut-out-proof.md), but these nodes shared one fast disk. A leader whose disk is slower than its followers' will delay writes.
That, separate machines, larger clusters, fixed rates, overload, failover, restarts, repairs and backups were not measured, nor were the fixes that followed `f25a5df5`.

**One cost was found elsewhere,** and was not measured again at `f25a5df5`. A new cluster of three nodes and 36,000 ranges became ready in 24 s at `80371e06`, and in 14 s at `ef283585`.
That is one run of each, side by side on a busy machine. [It has been traced since](many-ranges-start-slowly.md).
