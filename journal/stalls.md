# Ranges that stop, and repairs that never end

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

## What is open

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
