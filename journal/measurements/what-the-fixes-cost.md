# What the fixes cost in speed

> **Measured.** In a sound cluster, any loss against the last release is within the spread of our runs. One series had payments 7% lower, and a later one had them level.

`scripts/builds --rounds 1 --duration 8s --keys 300000` ran on `counted` builds, in three alternating runs on a quiet 32-vCPU AMD EPYC guest. Three nodes and a router had six cores. Each build drove itself.

| Load | Figure | `e1d06905` | `e6f0d4f1` |
|---|---|---|---|
| `realistic` | Thousands a second | 329; 383; 371 | 376; 382; 320 |
| `realistic@100000` | Write p99, ms | 8.3; 6.8; 6.7 | 7.8; 6.2; 6.8 |
| `payments` | Thousands a second | 95; 92; 103 | 97; 100; 95 |

The earlier series was of `f9e26eb4`, which has deposits too.

| Load | Figure | `e1d06905` | `f9e26eb4` |
|---|---|---|---|
| `realistic` | Thousands a second | 288; 376; 326 | 389; 361; 364 |
| `realistic@100000` | Write p99, ms | 8.4; 8.2; 8.2 | 7.1; 7.5; 8.0 |
| `payments` | Thousands a second | 90; 92; 98 | 86; 85; 89 |

Nothing between the two was meant to gain speed, so the two series may differ by noise alone. The release's own runs of payments span 90 to 103.

Not measured: writes beside a node that is out, which now [wait for approvers](../decisions/deposits.md#cost), and the few fixes after `e6f0d4f1`. Those change restarts, a router's stop and standbys.
