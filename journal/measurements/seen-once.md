# Seen once, and not traced

> **Checking.** Single runs that went wrong, which no test repeats. None lost a write or gave a wrong answer.

These stood among [the known issues](../../docs/known-issues.md). They are kept here for whoever meets one again.

- **A voter that restarts beside a dead one can be sent its entries late,** by 0.7 s in one run of the simulator. No test shows it, and its seed was not kept.
- **A write can end `UNKNOWN` in a calm cluster.** In one run of the simulator a leader took over 4 s to answer, and the cause is not traced. No test shows it, since [that seed](the-last-seeds.md) now takes another course. Repeat it under `ONCE`.
- **A node can overrun its budget for one turn,** with 135 rows for 128 in one run of the simulator. In another its event loop waited for the disk once. Neither cause is traced, and no test shows them, since [both seeds](the-last-seeds.md) now take another course.
- **A leader that few can reach can hand over late,** by 7 s in one run of the simulator, beside slow images. No test shows it.
- **Requests failed under minutes of payments at peak,** with four clusters on one disk. [Up to 5 in 1,000 did](the-last-build.md#aged-data), from the seventh minute to the ninth. One cluster alone failed none.
