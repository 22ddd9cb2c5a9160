# New seeds with payments

> **Checking.** 2,110 new seeds of a planned 20,000. None lost a write or gave a wrong answer, and two took a needless image.

A seed takes about 3 s of one core in the `sim` profile, and these had six threads at the lowest priority on a machine with a load of over 100. All 20,000 would take half an hour of 32 idle cores.
They lie between 120,000,000 and 120,200,000, and ran on three builds.

| Build | `forks` | `liar` | `promises` | `outages` | `disks` | `proofs` | `fuzz` |
|---|---|---|---|---|---|---|---|
| With one order, before the quick failover | 600 | 400 | 180 | 120 | 120 | 120 | 60 |
| With it | 0 | 0 | 60 | 40 | 40 | 40 | 20 |
| With early entries too | 150 | 100 | 60 | 0 | 0 | 0 | 0 |

Both failures were on the first build. `outages` 120001017 was [a stream's cut link](../bugs/repair/paused-holder-ends-stream.md). `disks` 120002018 refused a step after approvers' keys had been replaced, which we take for [this bug](../bugs/repair/image-for-an-outdated-step.md).

Raft's own liar ran 90,000 seeds beside a move with no loss, after [one fix](../bugs/replication/misled-learner-outvotes-a-voter.md).

Of 14 seeds of `sites` beyond its usual 16, two failed, and neither is mended:

- In 18, a balance move off a site was ordered 0.4 s after that site crashed, and was still open when the check wanted none.
- In 20, moves were still going on, one after another, when the 120 s for repair ran out.
