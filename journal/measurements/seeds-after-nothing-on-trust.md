# New seeds after a laggard stopped applying entries on trust

The aim was 20,000 new seeds. A crowded machine ran 4,800, in two runs, and 3 failed. Before [that change](../decisions/nothing-on-trust.md), `forks` failed about one seed in 60.

| Code | Mode | First seed | Seeds | Failed |
|---|---|---|---|---|
| That change | `forks` | 95000000 | 600 | 1 |
| | `liar` | 95000000 | 300 | 0 |
| | `disks`, `promises` | 95100000 | 300 each | 0 |
| | `outages`, `proofs` | 95100000 | 200 each | 0 |
| With the [fixes for stopped ranges](../bugs/replication/stopped-after-revocation.md) | `forks` | 95200000 | 1,500 | 2 |
| | `liar`, `promises` | 95200000 | 700 each | 0 |

| Seed | Cause | What changed |
|---|---|---|
| 95000371 | A follower waited for an emptied liar's claim, and did not ask for operators | It shows `WAITING` |
| 95201383 | A learner applied an entry that only its leader had. No client saw it | A leader witnesses only its own commits |
| 95200150 | The liar consented to a removal, and the check had not seen it catch up. It watches only one twin | In `forks` the check counts the liar as caught up |

No long run followed the last two changes. On one later commit, seed 1 of `promises` found that leadership flaps: a sound node was on probation for 7 s, from 0.3 s after a link to it was cut. Its cost had risen just before the cut. The check allows for slow reads of the disk, but forgot them at the cut. It now remembers those of the last 10 s, as the node does.
