# Ranges that stop, and repairs that never end

> **Checking.** Eight causes of ranges that stopped or repairs that never ended, and those that remain.

## The problem

At `edf2c84`, 358 of 100,000 [seeds](simulated-outages.md) failed, and about 290 of those were stalls. The messages named five kinds, but a message says only
which wait ran out. So we sorted the seeds again by their last state: each copy's position, which probes were still open, and how many votes and requests
for entries had been sent. That took seconds, and most of the groups that it gave had one cause each.

## Causes

| Seeds at `edf2c84` | Cause | Change |
|---|---|---|
| `outages` 1005877. Of the 122 repairs that did not end, 115 had a majority and one voter missing | A learner earned time for each step, but the total was capped as if it copied 1 MB a second. With small pieces, or a low rate in the charter, the cap was less than one step. The leader gave up a learner that was making steady progress, the range skipped it for 40 s, and it began again | The cap is counted in the same steps as the credit, and a step allows for the charter's rate. With the defaults both are as before |
| `disks` 1000137, and about half of the open orders that we sampled | An emptied disk may pass a laggard that says it is behind. One whose log was long enough said "waiting", though the entries were a deposed leader's | It is behind if it cannot commit through an index that the asker knows to be committed |
| `disks` 1013869 | An emptied disk makes the first copies of the genesis. One of those kept out the node's later seat, until a majority confirmed its removal. The majority needed that seat | A copy without entries gives way to its node's newer seat on one voter's answer |
| `outages` 1003482 | A start asked witnesses to record its id before that was on disk. After a second power loss the disk did not know the id, so no earlier start was vouched for | Those requests wait for the record, as later ones already did |
| `outages` 1006621, 3 of 24 late ranges that we sampled | Two pre-votes crossed, both were granted, and both copies voted for themselves, twice in a row | The one with the worse claim grants the pre-vote and drops its own round |
| `outages` 1006733, 3 of those 24 | The bound on missed entries counted those that the voter had since taken. A voter twelve entries behind needed an image | Rows that all voters hold are deleted as new ones are stored, in two generations, so that no list of rows is kept |
| `outages` 1011278, 7 of those 24 | A follower acknowledges entries before it works them out. One had 1,244 to do when it was elected, and `status` had called its range whole | A copy is behind if it has not applied what it had committed at its last heartbeat |
| `outages` 1007150, 9 of those 24 | A read that was sent again still waited for the silent follower of its first attempt, for three times the leader's slowest recent reply | The router forgets that follower when it sends the read again |

## Options that we did not take

| Option | Why not |
|---|---|
| No cap on a learner's time while it makes progress | A hostile learner could hold a repair for hours with one piece in each period |
| Refuse a rival's pre-vote while standing | With five voters, a copy that cannot win would block one that can |
| Judge a slow follower by its leader's record of matched results | A follower that has taken an image sends none until the next entry, so an idle range would stay behind for ever |
| Slow the writers for a follower that is slow to apply | One slow node would then slow every range that it follows. `status` now tells the truth instead. It can be one heartbeat late |

We first took the slow repairs for the cost of pulling one piece at a time, and planned to ask ahead. The trace showed 1,000 pieces in 25 s, and then a new start.
For the unproved restart we suspected the shutting out of the lost node. The witnesses' answers showed the real cause, as a `since` that jumped from 1 to 3.

## Results

A seed replays only until a change alters its events. So we put three changes that act only at the stall onto `edf2c84` (the learner's time, the laggard's word and the
empty seat), and ran a sample of its failed seeds again.

| Sample | Pass | The rest |
|---|---|---|
| Every fifth repair that did not end, in `outages` | 19 of 24 | Two are unproved restarts, whose change was not among the three. Three were still copying when time ran out |
| Every second range that did not settle, in `disks` | 19 of 32 | Twelve end with just two holders and no quorum, as in the second row below. In one an alteration had reached every copy |

With all the changes, 1 of 600 new seeds failed in `disks` (171, two holders again), 1 of 900 in `outages` (1195), and none of 400 in `promises` or 250 in `liar`.
At the old rates about eleven of those would have failed. That is far too few seeds to show that 100,000 pass.

## What was open then

| Failure | Seeds at `edf2c84` | What we know |
|---|---|---|
| A node is lost before a new cluster's copies have met | 31, such as 1007416 | A copy that has never recovered on its disk looks like one on an emptied disk. A witness with no record of the node looks like one that has lost its records. Telling those apart needs a new proof, and a model of it. The range needs a rebuild |
| The only two holders differ, and the range cannot commit | `disks` 1008353 and 1012912, 1043405 | One is altered, and the other voters are empty or behind all kept entries. A dispute needs an entry, and an entry needs one of those voters. Taking either image could serve the altered rows, so the range waits. The holders would have to agree on the differing rows outside the log |
| A learner that was blamed is skipped even if no other node can take the copy | `outages` 1005877 | That costs ten times the charter's time for a death. It is a rule of the log, so changing it needs a new version of the rules |
| A repair is given up, and the next try comes too late | `outages` 1195 at `7d10e52` | The learner became ready four times in 21 s, and was then dropped. Missed entries are kept only for voters once it has replayed its image, so a 1 KiB log probably outran it each time. Counting a learner that has caught up in `held_by_all` may end that. We have not tried it |

## A learner that differs

In `disks` 23 the second of the two holders was an altered learner. A copy whose disk had been emptied would have taken the one voter's image if no move
had been open, so the learner's word only turned a range that goes on from a single source into one that stops for good. The copy now leaves that word out once it has had to
choose the index itself. That seed passes, and so do `disks` 0 to 299.

The price is that of any single source. If the voter is the altered one, its rows are served until the learner's difference has become a dispute. A copy that committed entries but
confirmed no answer until then would avoid that. It needs another stored bit, and was not built. Two voters that differ still wait.

## A voter that is back

`disks` 3012878 served an altered row. A sound voter had been silent for the charter's time, returned, and answered the round. It counted as absent until it had also answered a ping, so the
asker took the altered leader's image alone. A voter that has answered the round is now awaited, and the seed passes. One whose first answer comes after the other's manifest is still given up.

## The second round

101 of 100,000 seeds still failed. We ran batches of 37,000 to 58,000 seeds, sorted each failure by its last state, and changed the product. No check became looser, and the draws are the same.

| Commit | Seeds | Failed | Wrong answers |
|---|---|---|---|
| `c7d520b` | 53,800, none of `liar` | 70 | 0 |
| `63d4959`, with the change of `0ad5abf` | 54,803 | 21 | **5, all from a change of ours** |
| `1ed9681` | 58,467 | 14 | 0 |
| `6a27145` | 36,920 | 2 | 0 |
| `f88ea8c`, with a new check | 100,000 | [131](#the-first-full-run) | 1 |
| `95e88e9`, with that check narrowed | The same 100,000 | [10](#the-last-run) | 1 |

Each batch had other seeds and another mix of modes, and others' work on clocks, leadership, comparisons and the router came between them. So the counts below say what each cause had cost, and not what its change gained alone.

| Seeds | Cause | Change |
|---|---|---|
| 22 of the first 70 | A node was lost before a new cluster's copies had met | [A blank disk is a proof](#a-blank-disk) |
| 7 | The only two holders differ, and cannot commit a dispute without a voter that needs an image | [That voter keeps only the log](#keeping-only-the-log) |
| 2 | A node with a new key recovered before its leader knew the key, and then refused the leader's last entries for good | It takes them from a voter that its recovery passed over, until its next commit |
| 1 | A laggard awaited the manifest of a copy that had missed its own removal, and that copy never learned that it was behind | A copy with no leader catches up when it is asked for an index that it lacks |
| 1 | A replay after an image ended only on the leader's word, and the new leader had joined after the round began | The leader is added to the round |
| 4 | A learner caught up, fell behind the leader's memory again, and took image after image | The holders keep its entries until it votes |
| 4 | One piece took 27 ms: a read at the holder, and then a read at the learner | The two overlap, which gave 16 ms. Two pieces travel at once if the rate of repair has room |
| 6 | `status` called a range whole beside a laggard. A new leader allowed 1,000 entries, and a copy that had just recovered any backlog | One mark for each copy and heartbeat. A copy without one must lack nothing |
| 3 in the second batch | A paused follower took 1,000 entries at once, and said so only a heartbeat later | It is behind if it has more left than it did in the last heartbeat |
| 2 | A copy that lacked one entry waited behind other ranges' images, or for the debt that they had left at the rate of repair | Entries have a lane of their own |
| 2 | A range of 4 KiB gave up its missed entries within a second | Each keeps 1 MiB. So in `outages` fewer voters need images now; the other modes still draw nodes that keep 4 KiB or nothing |
| 5, and 4 in the third batch | A node that could store no missed entries trimmed the one entry that a voter lacked | A short log is spared until memory is four times over |
| 3 in later batches | Rows were fetched for entries that were then replaced, or a rehearsal stopped at its first key | The fetch names a position, and reads every key that the command names |
| 1 | A node's charter file was newer than its log, so it called a newer key's signature forged | It waits for the log |
| 2 | A node with no copies told a cost without round trips, and a peer that compared itself with several stayed on probation | A node pings those that ping it |

The eleven seeds of the second to fifth rows all passed when we put just those changes onto `c7d520b`, where they replay.

### A blank disk

A witness with no record of a node used to count as one that had lost its records. It now says "no start before this one", but only to a disk that began blank and still has a copy that has never recovered.
Three approvers and a voter must say so, as for any proof. An earlier disk that promised anything was recorded by three approvers or by every voter that answered it, so one liar or one emptied witness is not enough to hide it.
That is weaker than the other proofs, which also survive an honest witness that loses its records, and the model of starts says so. We weighed a signed "first start" in the command log: it would survive more, but needs a new kind of entry and a block before any range serves.

### Keeping only the log

| Option | Why not |
|---|---|
| Take either image, as a single source | The altered holder and its new twin would confirm each other |
| The same, with a bit that confirms nothing | Opinions, confirmations, digests and elections would each need a guard. A copy without data has all those already |
| Have the holders agree on the differing rows outside the log | A second protocol for disputes |
| **Take the image's position and members, and no rows** | Chosen. The copy votes and acknowledges, the dispute commits, and the next manifests agree |

Our first form took that step whenever the asker had to choose the index itself, which is true in any moment without a leader. We had seen that the sound holder might then fall behind, and judged it too rare to matter.
It gave five wrong answers and three stalls in 54,803 seeds: the range committed without the sound holder, which restarted, found the third voter without data, and took the altered leader's image alone.
Now one index must stay contested for a learner's patience, the state is stored, it is no reason for a copy with data to take a single source, and a holder that falls behind gets the entries from it.

### Deleted

- **Raft's fence.** Each copy had a flag and an index, and the disk a flag and a count, to say that no proof counts. The record of starts already says that with "never recovered on this disk".
- **The rebuild's own evaluator.** It takes the survivor's log for committed instead.

Two pieces at once failed at first, with no condition: under a low rate they came in bursts, and the leader took the gaps for a learner that stood still.

### The first full run

At `f88ea8c`, each mode's seeds counted up from 5000000: 45,000 of `promises`, 15,000 each of `disks` and `liar`, and 25,000 of `outages`. A seed ends at its first failure, so the 122 of the first row may hide others.

| Failure | Seeds | What we know |
|---|---|---|
| A repair takes a second image | 122, such as `promises` 5031747 and `outages` 5019213 | The check was new, and had seen 600 seeds. In the six that we read, the copy had replayed its image and then could not get its next few entries. Five of those kept no missed entries |
| **A listing lacks a key** | `promises` 5015283 | One disk had lost its copy, and one voter was behind with nothing stored, so the altered third was the single source. Only that copy held the committed rows, so the other choice is to stop |
| An alteration reaches every copy | `disks` 5013974 | The same |
| A range stops after its liar is retired | `liar` 5006856 | One voter had applied and trimmed an entry on the liar's word. The other two are behind, and each waits for the other, since a liar could arrange just that to hand out its data. Open |
| A range waits for a lost voter | `promises` 5012665 and 5041498 | We had deleted, with the fence, the checkpoint after damage, so the next start found the damage again. Changed in `1fef90e` |
| A whole range serves late | `outages` 5016134 | After a power cut a split was applied late, and its child had to recover first. Calling the parent behind did not help, since the map had the child before any heartbeat did. A node now lists the child with its parent, and the seed passes |
| A false `false-answer` | `disks` 5014827 | Two followers confirmed a write and then got new keys, and the leader passed the old confirmations on. A router now accuses no one over a write that is older than its charter |
| A long turn | `promises` 5009185 | It applied a settlement of 72 rows. The check allows that, but seems not to have seen this one. Open |
| Copies that count as sound differ | `promises` 5003000 | Not traced |

Nine of the 122 had a cause in the product. Most of the others pass because [the check was narrowed](one-comparison.md).

### The last run

At `95e88e9`, with the new path for reads, 10 of the same 100,000 seeds failed.

| Failure | Seeds | What we know |
|---|---|---|
| **A listing lacks a key,** and an alteration reaches every copy | `promises` 5015283, `disks` 5013974 | The single sources above |
| A range stops after its liar is retired | `liar` 5006856 | As above |
| A range stops after a move | `promises` 5030284 | Two laggards seem to await the manifest of a copy that has missed its own removal. It still hears its leader, so it never starts to catch up |
| A repair takes a second image | `outages` 5019435, 5020021, 5021119 and 5023030 | Not traced |
| A repair takes over 120 s | `outages` 5017572 | Replayed later, at `95e88e9`: the learner had taken its image in some 3,800 pieces of 128 bytes, and had since replayed 18,700 entries of a busy range. The earlier ones also made steady progress |
| A long turn | `promises` 5009185 | As above |

We had also meant to take 400 lines out of the node and Raft. Our changes deleted 470 and added 550.
