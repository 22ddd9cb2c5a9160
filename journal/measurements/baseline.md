# The baseline

> **Speed and scale.** The cluster before any work on its speed.

The tag `baseline` is commit `6642a10`, the cluster before any work on its speed. It was measured in turn with `7c1d4b3`, whose
figures and hardware are in [docs/operate/performance.md](past-performance.md):

```sh
scripts/peers --threads 4 --client-cores 8-15 --duration 3s --systems baseline-3 --baseline PROGRAM --cases peak pipelined writes
```

| Case | Baseline, thousands a second | Its write p99, ms | The later commit's median over its median |
|---|---|---|---|
| Pipelined, within 10 ms | 320 / 324 / 287 | 5.1 / 4.6 / 9.0 | 1.16 |
| Pipelined, peak | 499 / 524 / 479 | 16 / 15 / 18 | 1.13 |
| Writes only | 238 / 224 / 209 | 31 / 33 / 35 | 1.15 |

In each case the later commit's worst run beat the baseline's best.
