# Snapshots by epochs

> **The data path.** Routers pause in place of nodes, and seals carry the moment. A model with liars, merges and shared locks found a hole in the first design, and one in ours. **Not built yet.**

## The problem

No snapshot was made under load on 450 or 1,000 nodes. [Today's](the-cut.md) needs one instant at which every node has paused, and no range has a transaction half finished. Among hundreds of machines some are always starved, and [longer pauses for those](snapshots-and-slow-leaders.md) make requests fail.

A snapshot promises real-time order between clients, so something must pause. There are 30 to 54 routers, they are trusted, and a pause there needs no disk.

## The design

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

## What building it must settle

- The pause lasts as long as the slowest router's round trip. A late router costs the attempt.
- A liar beside a node that missed the arming can answer an unmarked read. That is two failed copies, and the limit today too. A search of the model for it, which we stopped after twenty minutes, did not find it.
- A stolen key could use the epochs up. Bound them by the charter's number, as beats are.
- A `Finish` can follow a range's opening and yet be in the snapshot. The feed's records are whole values, so replaying it on a backup is harmless, but a restore to a beat must not stop before it.
- Ranges that a rebuild or a dispute has touched must count that as an unmarked change.
