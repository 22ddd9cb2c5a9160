# Counting a restore's batches

> **The data path.** Each batch of a restore changes its keys' stage, so a range that goes back is noticed whatever made it do so.

A rebuild [took back batches](../bugs/backups/rebuild-holes-restore.md) of a restore that then succeeded. Only the last option was built.

| Option | Why not |
|---|---|
| A rebuild resets the stages that it inherits | A vouch does the same harm, and a second run could set the stage again under the first |
| Each step names the range's overrulings | The first guess. But a vouch's doubt is logged at a later tick, perhaps after the last step |
| Read everything back | It doubles the traffic, and the range can go back between that and the last step |
| **Each batch moves the stage from one count to the next** | Chosen |

Ranges already compare and set stages, and hand them on at splits, images and rebuilds. So nodes need only one more kind of stage.
The count comes with a random token, or a second run's batches could make up for lost ones. So the later of two runs takes the keys over, and the earlier leaves them.

A restore that loses keys stops, and `--resume` begins those ranges again. If it retried by itself, two runs could displace each other for ever. A follower has its ranges to itself, and starts the beat again.
