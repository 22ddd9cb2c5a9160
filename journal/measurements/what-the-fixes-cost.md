# What the fixes cost in speed

> **Measured.** In a sound cluster, payments peak about 7% lower than on the last release, and mixed traffic shows no loss.

`scripts/builds --rounds 1 --duration 8s --keys 300000` ran on the `counted` builds of `e1d06905` and `f9e26eb4`, in three alternating runs on a quiet 32-vCPU AMD EPYC guest. Three nodes and a router had six cores. Each build drove itself.

| Load | Figure | `e1d06905` | `f9e26eb4` |
|---|---|---|---|
| `realistic` | Thousands a second | 288; 376; 326 | 389; 361; 364 |
| `realistic@100000` | Write p99, ms | 8.4; 8.2; 8.2 | 7.1; 7.5; 8.0 |
| `payments` | Thousands a second | 90; 92; 98 | 86; 85; 89 |

The first row's runs differ too much to show a gain. Not measured: writes beside a node that is out, which now [wait for approvers](../decisions/deposits.md#cost), and the later mends of those deposits.
