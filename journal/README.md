# Journal

A page tells what was known when it was written, with the options, their numbers and what failed. It is not kept up to date:
[the manual](../README.md#documentation) describes today's product. [The index](INDEX.md) lists every page.

| Folder | Each page |
|---|---|
| `decisions` | One choice of design. Its first lines say if it was later reversed |
| `measurements` | Runs whose figures are no longer in the manual, and reviews of the tests |
| `bugs` | One bug: how it showed, its cause, its fix and its test. The folders are by area |

## The twenty decisions that matter most

| | Page | What it settled |
|---|---|---|
| 1 | [The main job](decisions/main-job.md) | What the store is for, and what it took from others |
| 2 | [Ordering the log](decisions/ordering-the-log.md) | Four approvers vote on each block, so the coordinator orders nothing |
| 3 | [Following the log](decisions/following-the-log.md) | How a node knows that an order is signed and fresh, and what counts as an accusation |
| 4 | [The patient attacker](decisions/patient-attacker.md) | Legal moves cannot funnel copies onto a few nodes |
| 5 | [Our own Raft](decisions/own-raft.md) | No library fits thousands of idle groups that check their own membership |
| 6 | [Joint moves](decisions/joint-moves.md) | Both ends of a move share one vote, so a range never has fewer than three |
| 7 | [Two copies](decisions/two-copies.md) | Every answer is worked out twice, and what that costs |
| 8 | [One history](decisions/one-history.md) | Each copy accounts for the third, so a lying node cannot fork a range |
| 9 | [The agreed image](decisions/agreed-image.md) | A new copy takes only data on which two voters agree |
| 10 | [Restarts that rest on proof](decisions/restart-proofs.md) | No timer stands in for proof that a disk has forgotten nothing |
| 11 | [A flood of repairs](decisions/repair-flood.md) | How a lost rack's moves are approved and started |
| 12 | [The cut](decisions/the-cut.md) | A snapshot of the whole cluster, with no clock |
| 13 | [Transactions](decisions/transactions.md) | Lock the cold keys, and commit in the hottest key's range |
| 14 | [Choosing the store again](decisions/store-again.md) | Our own tree, after a comparison with RocksDB and Fjall |
| 15 | [The hot path](decisions/the-hot-path.md) | The budget of an operation, and what each step gained |
| 16 | [A router of identical threads](decisions/identical-threads.md) | No request changes threads |
| 17 | [Lying nodes](decisions/lying-nodes.md) | Routers seal writes, and followers confirm replies |
| 18 | [Full disks](decisions/full-disks.md) | Room that is kept for deleting |
| 19 | [The simulator](decisions/simulator.md) | Storms with calms between them, and the bugs that they found |
| 20 | [Checking the promises](decisions/checking-promises.md) | A record of clients' traffic, judged from outside |

A new page begins with its title. A decision's third line is `> **Topic.** Summary.`, which the index repeats. Run `scripts/journal-index` after adding one.
