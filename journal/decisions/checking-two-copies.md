# Checking answers from two copies

> **Checking.** Alterations without exemptions, and why kin wait for a third copy. **Later reversed in part.** [Kin are gone](agreed-image.md).

## The problem

Answers from two copies passed the simulator on the day that they were written. That showed little. The simulator altered one key that no client
read, at most once a storm, and excused a run in which the alteration reached every copy.

## Knowing which copy is right

| Option | Result |
|---|---|
| A reference that replays the committed log | Exact, but a second implementation of splits, sweeps, purges and settlements, which every new command must extend. Not built |
| Follow each altered row through snapshots | What we had. One wrong balance makes wrong ids, old values and replies, so following one row is not enough |
| **A copy is sound until it is altered or takes a snapshot, and again once it equals a sound one at the same entry** | Kept. It knows nothing of commands, and believes no node's verdict |

Our first versions of that check gave false alarms of three kinds. A snapshot could begin and end between two looks. A restart evaluated an entry again
on a row that had been altered after the first evaluation. And the simulated operator settled a dispute before the sound copy had come to it.

## What it found

At first, 2 seeds of 600 gave a client a wrong answer, and 81 more stopped at a dispute, where others may have been hidden.

| Fault | Found by |
|---|---|
| Each follower in turn falls behind and copies the altered leader, so no sound copy is left | Reading |
| An opinion rests on an uncommitted write, which equals the leader's wrong value | Reading |
| After a restart, or once it is vetted, a copy vouches for earlier results | Reading |
| A follower matches a repeat that it never saw, and runs a settled write again if the leader has lost the session | Reading |
| Sessions are not compared, so a wrong reply survives vetting | Reading, then 23 seeds of 400 |
| Kin answer alone as soon as the third disk is full | 6 seeds of 600 |
| An entry whose term is altered passes for an older one. A late verdict discards a rebuilt copy. Entries do not name their author's sources | Reading |
| A dissent leaves out the leader whose results the copy has just taken on trust | A trace |
| A dispute makes the sweep skip old values for good | 2 seeds of 600 |
| Going from five copies to three removes both sound ones | 1 seed of 15,000 |
| A poll is judged again after the sound copy has left, and blames it | 2 seeds of 15,000 |
| A leader that gives up its data with the best log blocks every election | 1 seed of 15,000 |
| A follower's uncommitted tail, sent to a copy that catches up, makes that one drop its sound data. So could an altered term | 1 seed of 3,000 |
| Our own fix for sessions let the leader log a write that its followers had already forgotten | 1 seed of 15,000 |
| A comparison that ends late refuses a row again after its settlement | 1 seed of 34,650 |
| A follower goes on alone the moment that a drained voter's disk fills | 1 seed of 34,650 |

The model found nothing new. It was written after the first of these fixes, and shows that 16 guards are needed. We expected a seventeenth, that a
leader makes no claim before its term is open. Within the model's bounds that follows from its making none while a write to the key is unapplied. We
also suspected reads across a change of leader, and they held: an opinion of the same term, from a copy that has recovered, is enough.

Driving whole nodes in the model was out of reach, since Raft alone takes millions of states for two terms and no write.

## The long runs

A first 76,375 seeds, at `58031ce` and `af37fc5`, had 29 failures. All are now traced. These were the last to be:

| Failure | Seed | Cause | Change |
|---|---|---|---|
| A sound copy is given up | 1030188 at `58031ce` | A sealed copy could not be absorbed while it waited for any checkpoint, even one that only ended its fence | That guard was needless, and is gone |
| A drain does not end | 1000303 at `58031ce`, and by its looks 3204776 at `eea92a1` | With no grace time, every few kept rows were erased, and each erasure made the snapshot wait for a checkpoint | They are erased a second's worth at a time |
| A false `single-source` | 2250 at `9950ed9` | A drained disk counted as absent the moment that it filled | Mended before, in `aeb31f3` |
| A dispute that seemed needless | 22505032 at `af37fc5` | Damage took a new voter's disk back to before it was compared, while another copy was altered. The dispute was right | The check knows such a voter for an heir |
| A copy that seemed sound is blamed | 22615713 at `af37fc5` | The check looked only at the map's ranges, and the altered row was in a child that had no receipt yet | It looks at every committed range |
| Leadership changes in a calm cluster | 22215435 at `af37fc5` | The preferred leader lagged at a split, took a snapshot of the child, and was then rightly handed the range | [The check](#the-tests-that-changed-with-the-protocol) waits for such a copy |

Then we ran a few thousand seeds every ten minutes, while the data path was being rebuilt. Each of these struck one seed in 2,000 to 20,000, so the usual 300 had missed them.

| Fault | Seed | Since |
|---|---|---|
| **A wrong answer.** A reply on which only kin agreed waited for the sound voter. A move removed that voter, and the reply went out, since all who were left agreed | 45101770 at `521f800` | Follower's receipts made it likelier. The scenario for our first fix failed, and showed that the hole was older |
| A false `single-source`, from a receipt that outlasted its follower's word | 44801781 at `521f800` | Receipts |
| A source restarted between two pieces and went back in time, so the receiver kept a wrong old value for a snapshot of the cluster | 45000680 at `521f800` | Old values left the entries |
| A router passed over an honest follower for good, because its map had lost the range in a merge | 46800109 at `11fbc11` | Receipts |
| A replay that met damage panicked instead of ending with the error | 47001038 at `11fbc11` | The start |
| A leader that reached only its kin could not hand over, since that took a commit | 152, on a tree that was never merged | The start |
| A leader logged that it had not answered, in a sealed range | 47001283 at `11fbc11` | That entry, an hour before |

Two runs that were meant to be the last were stopped for what they found, after about 60,000 seeds at `81e6ba4` and 37,000 at `091bbba`.

| Fault | Seed | Change |
|---|---|---|
| **A wrong answer.** A leader ended a second pass while an old reply waited for its witness, and so forgot whose kin it had been | 93700754 and 93900682 at `091bbba` | It keeps its earlier ancestors for old results |
| A copy's rows were all right, but not the epoch under which it keeps old values, and no comparison covered that | 61900581 at `81e6ba4` | The epoch is compared as part of the list of snapshots |
| A leader opened a snapshot on a list that a settlement was about to replace | 73500791 at `81e6ba4` | No upkeep is logged ahead of a settlement |
| A recovering copy asked a lost voter for a snapshot for ever, and its range had no leader | 61802821 at `81e6ba4` | It asks the voters again |
| An altered value was served, after both other voters had copied it. One had an old disk. The other had held the last entries only in memory, and lost power | 82101637 at `091bbba` | That is two failures, which the simulator was meant to leave out: it now alters a copy beside another failure only if a third has the range on its disk. The range had said nothing, and now reports `single-source` |
| Three false alarms: a fault spread through an empty copy's parent, a wounded node came to a merge first, and a snapshot left its source just before an alteration | 49002006 at `dbfee95`, 73502565 at `81e6ba4`, 93800108 at `091bbba` | The check allows for each |

### The last run

At `a59014c`, sixteen four-core machines ran [101,000 seeds](../../docs/internals/simulator.md#results) in 21 minutes. None gave a wrong answer, or blamed or erased a sound copy. These failed, with one from a batch
that we cut short, and all are open:

| Failure | Seeds | What we know |
|---|---|---|
| A range commits nothing, for good | 5, such as 102101533 and 113103258 | One follower is the leader's kin, and the other is behind every log. The [guard against a lying leader](lying-nodes.md) keeps that one from taking a snapshot. On `1231247` only 102101533 still fails. There the leader alone had lost the third voter, so its kin had seen no silence. A time limit would let a liar erase the range by waiting, so the range [waits for operators](../../docs/trust/threat-model.md#a-storage-node), which the simulator does not play |
| `leader-doubted` names an honest leader | 6, such as 102000008 | It is the same guard's report. We did not trace these |
| A move does not end | 113501845, 113105557 | In the first the learner waits to pull and never does. The second is not traced |
| Leadership changes in a calm cluster | 4, such as 114100170 | That one was a hand-over to a preferred leader that had lagged on and off |
| A request fails, or a range has no leader, while one node is unreachable | 113107608, 113205911, 113106908 | Not traced. In two earlier seeds the leader refused requests, as [kin](#when-kin-have-lost-their-third-voter) must |
| A write gets `UNKNOWN` in a calm cluster | 113300497 | Not traced. An earlier one was the first write after sessions were forgotten |
| The event loop waits for its disk once | 113400188 | A follower read a `ONCE` id that had not been fetched |
| A repeated batch is not reported within 10 s | 114002075 | Not traced |

Some failures on other trees are open too. Seeds 921302 (leadership changes) and 922715 (no leader) fail at `109afdd`. At `81e6ba4`, 73602726 accuses an honest approver. At `091bbba`, 93701840 has a dispute that the check
did not expect, after a learner was promoted beside full disks. Seed 710493 gave a wrong page, after damage, an alteration and a lagging copy, on a tree that we no longer have. It reads like 82101637, but we could not replay it.

## A consent that outlived a verdict

In four seeds, such as 22515162 at `af37fc5`, one message asked a copy to consent to a removal and then told it to give up its data. It did both, and
the leader counted the consent. In three of them it proposed to remove a healthy voter with only two caught up.

| Option | Result |
|---|---|
| Take no consent from that copy for half a second (`aa14c3a`) | One that is delayed for longer counts. So does a fresh one, if the verdict was lost |
| Count only consents that were asked for after the verdict | The verdict may still be lost or overtaken. Not built |
| **A consent names the entry at which its copy was last rebuilt** | Kept. The leader counts it only if that is no earlier than the verdict, and otherwise repeats the verdict. No time is involved |

## Writes that may have been dropped

`writes-dropped` was raised for any dropped write of an earlier term, once some voter had gone on without another. Killing two followers and then
their leader was enough. Two things now rule a write out: the voter had already committed an entry of a later term, or the leader knows that it did not answer.
It remembers that until it restarts, and logs it if it outlives its majority. From then on it answers only through a new entry, so the note stays true without a further sync.

One case is left, and nothing on any disk can decide it. The leader and a follower crash together, and the leader stays away for the charter's time. If the follower
never had the write, every disk is just as it would be had it acknowledged the write and then been rolled back, which loses it. Telling those apart takes a second
sync before each answer. We would rather report a write too many.
The last run, which loses no write, sent approvers 1,154 such notices, counting repeats. We did not trace them all.

## Late hand-overs, and other rare failures

We first suspected a missing wake-up after a split. The traces showed none: in eight seeds of ten, the preferred leader's copy was behind.

| Cause | Seen in | Change |
|---|---|---|
| Writes outran each snapshot, so the copy took one after another | 1060068 at `58031ce` | The source [stores what follows a snapshot](../../docs/operate/outages.md#catching-up) until the receiver has it |
| A follower that had been busy waited for the next probe, and fell behind again | 22745460 at `af37fc5` | The leader resumes as soon as it is back |
| After a move, the leader waited for the map, as it must only after a split | 22755290 and 22915219 at `af37fc5` | It waits only while the map has another span |
| A learner gave no digest for a long read, and was a voter when they were counted | 22435454 and 22905248 at `af37fc5` | Learners give one |
| An unstamped folder held a first range that had since been merged, and passed for another cluster's | 22515485 at `af37fc5` | A range that the map has replaced is no evidence |
| An unstamped folder whose only copy was new passed for anyone's | 3001212 at `393bb87`, and probably 22830494 at `58031ce` | It needs `adopt` |

These changes alter a seed's events, so the old seeds cannot confirm them. The first and the fourth have scenarios, and the others have no test of their own. Of 3,000 seeds
at `393bb87` one failed. At `eea92a1`, one of 6,000 others did: 3204776, whose learner stood still for 98 s under the same limits as in 1000303. No leadership changed in a calm cluster, but that had struck only one seed in 7,600.

## When kin have lost their third voter

Two promises meet here. Every key should be writable within 2 s of losing a rack, and no answer may rest on one source. While the only other source is
silent, no protocol can keep both for a command whose reply depends on data.

We counted the simulator's crashes of a voter whose fellows were all up and whole. At `928de72`, 22 of 1,129 left only kin, with logs of a few kilobytes and a
fault every few hundred milliseconds. In the last run, with followers catching up from each other, 1,578 of 213,529 did. In 15,000 seeds, two requests failed for this reason while one node was unreachable and nothing else was wrong. In the one that we traced, a follower
had lagged past the new leader's log.

| Option | Result |
|---|---|
| Kin commit, and hold their answers (`68ba196`) | Nothing is answered until the third voter is lost, and meanwhile it falls behind the log and must copy them |
| Kin go on once the third is silent (the planted bug `kin-go-on`) | Everything is served within 2 s, but one alteration, one lagging copy and one crash give a client the altered balance |
| Keep the log for the third voter | A restart drops applied entries, so it needs a snapshot all the same. Not built |
| **Kin commit nothing, but answer blind writes that a quorum holds** | Kept. `SET` and `MSET` are served within 2 s, and the rest is refused at once, with no effect |

So the 2 s promise is missed for conditional writes and reads in that window. A planned move has none, since it compares its new copy before that votes.

We built three ways to shorten it after a repair. Four nodes shared a four-core machine, with 1.6 million keys and 5,000 operations a second. One node was stopped, and
its 350 MB or so went to the spare in three to six ranges. The logs gave the time from each snapshot's end until it was compared. Each row is one run on each of four machines.

| Design | Copying a range, s | Kin afterwards, s |
|---|---|---|
| One piece at each tick (`822a698`) | 0.6 to 1.6 | 4.9 to 10.7 |
| Compare the source with the third voter while the pieces arrive, so that the receiver needs no pass (`1891c93`) | 1.1 to 2.1 | 1.3 to 4.6 |
| Ask for each piece as soon as the last has agreed, at up to 100 MB a second (`05d444b`) | 0.7 to 1.6 | 1.9 to 3.7 |
| **The same, at up to 200 MiB a second** (`b58dd4c`) | 0.7 to 2.1 | 2.1 to 4.8 |

We expected the second to close the window. But each 256 KiB takes a commit, so comparing runs at a third of the speed of copying, and it gained no more than
the simple way. It also never looks at what the receiver stored, so a source that lies could send one thing and compare another. The limit of the rate
was not what held the others back either. A node that is still taking other snapshots goes by the tick, since those ranges lack a copy altogether.

None of them moves the simulator's count: in the last run, 2,822 of 388,000 crashes left only kin. Its ranges are one piece long, and its kin stay so because some fault holds up the third voter.
Nor can any help if that voter is lost before the copying ends. Pulling pieces from both sources was not built: the copy would be kin to each.

## The tests that changed with the protocol

| Test | Finding |
|---|---|
| A message that swells in memory | As strict, and its two sizes are closer to the limit |
| A follower's consent to a split | It had tested load from reads, and now tested load from writes. There is now one for each |
| The script `read-by-a-deposed-leader` | It no longer showed the leader stepping down. It does again |
| The router's rig | It hid requests for opinions from every test. It now asserts that each goes beside its claim, to one other node, in a message of its own |
| The simulator's acceptance of `answers-differ` | It needed only an altered key in the range, and still does. Two seeds in five alter no row or session, and accept none |

A second reading found four of the simulator's checks looser than they need be, and its storms weaker than 0.2.0's.

| Check | What it let through | Now |
|---|---|---|
| `single-source` | Any such alert, once a node had been isolated or a storm had been long | The range must have had kin while one of its voters may have been given up. This found a false alert within 5,000 seeds |
| Doubt at a merge | Blaming a node's sound half, even if the merge was abandoned | Doubt spreads only once the merge is committed |
| Settlements | The operator settled 16 rows at a time | It settles up to 256, and one alteration in twenty changes 30 or 600 rows. A settlement is applied whole, so the bound on a turn grows by its size |
| Flapping | A range that split or moved was not watched again | Every range is watched from 1.25 s after its last change. While a voter that should lead it is catching up, that time has not begun |
| Storms | 0.8 failures of a node's data a seed, against 1.36, since none may follow an alteration | 1.53 in the last run, or 1.37 without altered entries. A storm's wound comes before its alterations, and there are three to six storms |

Two checks are still looser than they need be. A settlement raises the bound on every later turn of its seed, not only on the turn that applies it. And after a long storm, `leader-doubted` may name any leader.
