# Snapshots by epochs

> **The data path.** Routers pause in place of nodes, and seals carry the moment. A model with liars, merges and shared locks found a hole in the first design, and one in ours. On 450 nodes under payments it took 5 s, and 13 s beside an overloaded bank.

## The problem

No snapshot was made under load on 450 or 1,000 nodes. [Today's](the-cut.md) needs one instant at which every node has paused, and no range has a transaction half finished. Among hundreds of machines some are always starved, and [longer pauses for those](snapshots-and-slow-leaders.md) make requests fail.

A snapshot promises real-time order between clients, so something must pause. There are 30 to 54 routers, they are trusted, and a pause there needs no disk.

## The design

This is the design as it was modelled. [The product](#as-built) differs in places.

Each attempt has an *epoch*, a number above all earlier ones. A seal is *plain*, *marked* for an epoch, or *new* in one.

| Round | With | What it does | May be slow |
|---|---|---|---|
| Enrol | The routers that the driver knows | They mark their seals. A session enrols once in an epoch | Yes |
| Arm | Nodes | Each lists its copies' last *unmarked* change, as a hash. It then turns away unmarked reads of ranges that have not opened, as leader and as follower, and their routers enrol | Yes |
| Pause, resume | Enrolled routers | They send nothing for one round trip among themselves, and then seal as new. One whose pause lapses seals plainly | **No** |
| Keep | Ranges | It holds if the last unmarked change before the opening was listed, and waits while the range has an outcome of an earlier epoch | Yes |
| Disarm | Nodes | Those that were not armed throughout must lie in one rack | Yes |

Every copy opens the snapshot at the first new seal, of a write or a read. So a leader has no say, and an election, a move or a split spoils nothing. A marked seal was sent before the moment. A listed change was logged before it, and since no one can name a hash in advance, one node's word for it is enough.

**Transactions need no drain.** An outcome stores its home's epoch, and `Finish` carries that. It makes its change *as of* that epoch: in the present value, and in the old values of every later snapshot. First it keeps the old value for its own epoch, if no row has that yet. For an exclusive lock this only means keeping no old value. For a shared `ADD` it adds the delta to those that others have kept.

**A merge** counts as an unmarked change, and ends a snapshot that both halves have not kept. So an armed leader begins none.

## The model

[It](../../data/snapshots/tests/epochs/main.rs) has four keys, four routers and six nodes. A value is the set of commands that changed it, and the check sees only what clients sent and got. A range is one agreed log, so the model says nothing about replication. It has no floors, purges, disputes or rebuilds, and its payments have two legs.

| 500,000 seeds each | Snapshots made | Wrong | Attempts lost |
|---|---|---|---|
| Two nodes take twenty times as long as the others | 500,000 | 0 | 0 |
| A liar, with moves, splits, merges, ended snapshots, routers' restarts and a second driver | 569,045 | 0 | 1,775,016 |
| The same, with nodes that restart in place of the liar | 439,842 | 0 | 2,028,666 |

Faults are heaped round the moment, so the last column is no forecast. In the first row no round has a time limit. Sixteen rules were left out in turn, and the check noticed each. The rarest first showed at seed 300,555, so the model is thin there.

## What the model changed

| The first design had | What is wrong with it | Now |
|---|---|---|
| Nodes tell only *writers* to enrol | A router that only reads is never paused. It can miss a marked write that is still on its way, after its client has seen a write that the snapshot lacks (seed 3,038). The first toy model gave such a router 2% of the load, and never met this | Armed nodes turn its reads away. A follower must too, or a liar answers (236,226). And the driver counts who stayed armed (110,506) |
| The driver reads each range's point | It is sound, but doubles the requests: 11 s of a router's core for a million ranges, by the measured 5.5 µs each | One list from each node, as the feed has |
| A `Finish` asks whether its home had opened the snapshot | A backup drops a snapshot range by range, and the home then seems not to have opened it (37). So the last round had to wait for every lock | Epochs are numbers that a range never forgets. Locks do not matter, as today |

**Our own first version was wrong too.** A router whose pause had lapsed sealed plainly, until a late copy of its enrolment made it mark again, after the moment. 300,000 seeds passed. It showed at seed 316,804 of a search for something else, as a kind of violation that that search should not have been able to find. The model now repeats enrolments, and shows it at seed 193.

It was also weak at first: with a fifth of the commands payments, locks held most reads back, and leaving out a rule about reads showed in none of 30,000 seeds. Each seed now draws its own traffic.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| Keep the Merkle proof, over unmarked changes | Only a node that had a copy at the arming has the path. Among a million ranges some new copy always leads |
| Nodes keep the points in memory, and a majority vouches | A follower that lags when it is armed cannot vouch, and after a rack's loss it may be needed |
| Routers hold replies, and go on sending | Locks would not wait for the pause. But a router that has not enrolled must then hold its replies too, and no one can tell it when to stop |
| A pause for each cell | Two cells' pauses must still overlap, so the slowest node sets it |

## As built

It is on once rules 7 are signed. No stored format of the release changed.

| The model | The product | Why |
|---|---|---|
| Routers talk to the driver | Each thread is a session of its own. Letters go through six nodes at once, under a MAC that only driver and session can make | Routers have no links to each other, and embedded clients and backups have no address. The quickest relay sets the pace |
| The driver knows routers | Nodes invite each session that sends a request, for 20 to 320 ms before they are armed | Busy sessions are then never turned away, and idle ones cost nothing |
| A seal can be *new* | The snapshot's id is the hash of a secret, and the opening is an entry that holds it. Sessions tell each node the secret ahead of their next request | A backup's key drives attempts. With a bare number its thief could open another's snapshot early. And a seal needs nothing more once the moment has passed |
| A read has a seal | Half of its challenge is the marking | Followers' confirmations cover that already, so no message changed |
| A range keeps its last unmarked change | It is packed into the half of the summary's hash that nothing read | A new field would have changed images and records |
| Keep brings all that was listed | It brings one change. A range that needs another says which, and the driver looks that up | Ten bytes for each range, and splits need no care |
| An outcome and a `Finish` have a field | The epoch is one more row among the changes | No step changed, nor did the driver of transactions. An outcome from before the signing simply has none |
| Unarmed nodes lie in one rack | No range may have a majority of them | Two nodes that are down in different cells should not stop backups |

**What the model left to settle.**

- *A late router costs the attempt.* It waits 220 ms, or 880 in a large cluster, and then *defies* the attempt: it has nodes disarm. The driver rests four times as long, and allows 1 s the next time. Each session also keeps an account, so a hostile driver gets a fifth of its time.
- *A liar beside a node that missed the arming* can still answer an unmarked read. That is two failed copies.
- *Epochs* begin at the charter's number, and go on by the date. A node that knows a higher one says so. A liar can use them up, but only until the amendment that revokes it.
- *The feed* needs nothing. A transaction is one record at its home, which a restore replays if it follows the home's opening. Our note that records are whole values was wrong.
- *Rebuilds and disputes* already counted as changes. But a rebuild also deleted the range's epoch, and its later payments would have joined the snapshots that other ranges still had. The model has no rebuilds. A rebuilt range now begins at its node's date, or the highest epoch that the node knows. So that rests on a clock, if the survivor had missed the snapshot.

**What building it found.**

- A late `Finish` changes what a snapshot holds, which no entry did before. A follower that had not applied it would have vouched for the old answer beside a lying leader. It now gives no opinion until then.
- A range that cannot open a snapshot must still let reads through. We first took any entry of the epoch for that, which a liar could have logged in advance. Such an entry must hold the secret, and counts as a change.
- A session first defied only the leader that had turned it away. Its followers stayed armed, and a read waited 3.4 s for a dead driver. A session now tells every copy, and nodes disarm 3 s after their driver's last word.
- A late `Finish` first scanned its key's old values as it was applied, and the simulator's check of the event loop failed 14 seeds of 24. The list now names its last 32 epochs, so they are plain lookups, made beforehand. A `Finish` that is later than all of those ends the older snapshots of its range.
- A node first listed only each copy's newest change. An election can drop that one, so it lists up to eight that are not applied.

## Measured

**On 450 nodes** on separate machines, under 1.47 million operations and 30,000 transfers a second, both of two snapshots were made at the first attempt. No plain request failed around the first, and 4,248 did around the second. Transfers were failing in that run for a cause of their own: the busiest bank's leader was full.

| ms | Invite | Arm | Pause | Prove | End | Sessions |
|---|---|---|---|---|---|---|
| The first | 329 | 370 | 111 | 4,065 | 321 | 75 |
| The second, with that leader overloaded | 320 | 557 | 124 | 12,195 | 180 | 77 |

The second misses the target of 10 s. That log did not say whether the bank's range waited for outcomes or refused its step, and now it does.

**Real processes** on one crowded machine, under payments, with one run each. Before is `899da59d`, optimized. After is a test build, which is several times as slow. In every snapshot that was made, the balances added up to 0.

| | Before | After |
|---|---|---|
| Two nodes of six stand still for 240 ms in each 264: made, of ten | 9, in 0.6 to 2.7 s | 10, in 1.1 to 2.5 s |
| Four of six, for 200 ms in each 220 (`tests/bugs/starved-nodes-stop-snapshots.py`) | 6, in 1.8 to 2.4 s | 10, in 1.9 to 3.1 s |
| The slowest payment around those, and in the seconds before the first | 2.3 s; 1.4 s | 1.7 s; 1.8 s |
| 400 members, and four nodes of 12 with round trips of 500 ms (`slow-nodes-stop-snapshots.py`) | [4.7 to 20.5 s](snapshots-and-slow-leaders.md#measured), in earlier runs | 5.0, 5.8 and 5.3 s |
| Payments that failed there, before and around the snapshots | 0.6 to 1.0%; 1.5 to 2.0% | 0.4%; 0.4% |

With four routers of three threads each and no starved node, the pause took 3 to 12 ms in six snapshots. In memory, a range whose three voters have round trips of 1 s used to have every snapshot under payments refused. One is now made in 16 s, and no other range's write waits over 40 ms. We did not trace those 16 s.

In the simulator, 120 seeds of `promises`, `liar`, `forks`, `outages` and cells passed with the feed on. Its liar now disarms and denies that. It soon catches a late `Finish` that corrects nothing. But 24 seeds missed a router that marks after its pause, so the rules of the moment rest on scenarios. Of 12 seeds with a starved node and a lost rack, one failed with either design.

## What each round costs

Calculated for 1,000 nodes, a million ranges and 200 sessions. The driver's router logs the time of each.

| Round | Messages | Work |
|---|---|---|
| Invite | 4 to each node, 1 from each node to each busy session, and 24 for each session | 320 ms |
| Arm | 1 list from each node | 39 MB to the driver. It waits for the slowest node, or for 1.6 s of silence |
| Pause | 6 from the driver, and about 20 for each session | Two round trips through the quickest relay |
| Prove | 1 request for each range, and 4 a second to each node | Two entries in each range. At the measured 5.5 µs a request, 5.5 s of one router's thread |
| End | 1 to each node | It waits only until no range depends on the silent ones |

[The first run of that size](snapshots-that-spare-their-router.md) went far worse. Prove sets the time, as Keep did. Sharing it among the enrolled sessions is the next step. Every `Decide` and `Finish` now also looks up its range's list.
