# Three drills depended on the pace of the log

**Found by** `stuff-log` and `log-flood`, which each failed once on a busy machine, and by [the run of every planted bug](../../measurements/planted-bugs.md), in which `flood` missed a node that checks no certificate.

| Drill | Cause | Now |
|---|---|---|
| `stuff-log` | A node is reported once the log has taken its allowance of 512 KiB, which is six entries. A slow log took two to six in the drill's 3 s, and the drill then stopped both attacking and looking | It goes on until the alert comes. The bound on bytes is the same, over a longer attack. The alert is due in the promised 10 s, **where 3 s had been implied** |
| `log-flood` | It timed the alert's words for a spent allowance. That takes 200 batches, however slow the log is, although the first batch is reported at once. [Evidence could also hide those words](../command-log/replaced-batches-hide-flood.md) | It times the first `flood` alert against the key. **The words must still come, but not within 10 s.** Until they do, the log may grow by no more than the allowance and the stated ceiling, which nothing had checked. The 5 s that it then measures are the same |
| `flood` | Its forged blocks were all shown during a repair. By the code, one that a real block has overtaken, or whose parent the node lacks, is of no effect even without the check. The wait for its alert then outlasts the repair, so there is no second try | One more is shown before the rack is lost, to a node that has the newest block |

**Runs.** Each had a whole cluster and its drill on one core or less, at load averages of 60 to 145.

| Drill | Share of a core | Passed before | Passed after |
|---|---|---|---|
| `log-flood` | One | 0 of 3, and 0 of 2 with the fix for hidden words alone | 4 of 4 |
| `stuff-log` | Half | 1 of 6 | 6 of 6 |
| `stuff-log` | A quarter | 0 of 4 | **0 of 8.** The log made a block in about 3 s, and seldom took the allowance in 15 s |

**Test.** `scripts/planted-bugs skip-quota` shows that each drill still fails without its guard.

**Cost.** None. The product is unchanged.
