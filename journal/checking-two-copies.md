# Checking answers from two copies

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

## The last run

We ran 34,650 seeds at `58031ce` and 41,725 at `af37fc5`, most of them on separate machines. That is short of the 100,000 that we wanted, since a seed now takes about
a second of a core. 39,068 seeds altered rows or sessions, and 29 seeds failed. One showed a client a wrong value, which the simulated operator had chosen in a settlement.

Seven failures are mended: the last two faults above, four false alarms of the check, and that operator's choice. So are four [breaches of R3](#a-consent-that-outlived-a-verdict), and [four others](#late-hand-overs-and-other-rare-failures). These are open:

| Failure | Seeds | What we know |
|---|---|---|
| Leadership changes in a calm cluster | 10, such as 22215435 at `af37fc5` | Each was a late hand-over to the preferred leader. [Three causes are mended](#late-hand-overs-and-other-rare-failures), but one that lags at a split may still need a snapshot of the child, which can outlast the second that the check allows |
| A dispute that needed no operators | 22505032 at `af37fc5` | A new voter crashed 600 ms after it was compared, and came back as its source's kin |
| A copy that the check held sound is blamed | 22615713 at `af37fc5` | Its snapshot held the altered key, so the verdict was right. The check had cleared the source too soon |
| A sound copy is given up | 1030188 at `58031ce` | It had a damaged log, and caught up past a merge before its upper half had recovered |
| A drain does not end in two minutes | 1000303 at `58031ce` | With no grace time, kept rows are erased at once. The simulated store then wants a checkpoint, and the learner pulls nothing meanwhile |

## A consent that outlived a verdict

In four seeds, such as 22515162 at `af37fc5`, one message asked a copy to consent to a removal and then told it to give up its data. It did both, and
the leader counted the consent. In three of them it proposed to remove a healthy voter with only two caught up. We had suspected the check of missing a
copy that was ready for a moment. It does miss that, but the leader knew that the copy was no longer whole, so we left the check alone.

Since `aa14c3a` a leader drops that copy's consent, and takes none from it for half a second or more. One that is delayed for longer still counts, as
does one from a copy that fails just after giving it.

## Late hand-overs, and other rare failures

We first suspected a missing wake-up after a split. The traces showed none: in eight seeds of ten, the preferred leader's copy was behind.

| Cause | Seen in | Change |
|---|---|---|
| Writes outran each snapshot, so the copy took one after another | 1060068 at `58031ce` | The source [stores what follows a snapshot](../docs/outages.md#catching-up) until the receiver has it |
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

So the 2 s promise is missed for conditional writes and reads in that window. Two things keep the window short: data from a snapshot is compared at up to 100 MB a second,
and a planned move compares its new copy before that votes.

## The tests that changed with the protocol

| Test | Finding |
|---|---|
| A message that swells in memory | As strict, and its two sizes are closer to the limit |
| A follower's consent to a split | It had tested load from reads, and now tested load from writes. There is now one for each |
| The script `read-by-a-deposed-leader` | It no longer showed the leader stepping down. It does again |
| The router's rig | It hid requests for opinions from every test. It now asserts that each goes beside its claim, to one other node, in a message of its own |
| The simulator's acceptance of `answers-differ` | It needed only an altered key in the range, and still does. Two seeds in five alter no row or session, and accept none |

A second reading found four of the simulator's checks looser than they need be. None has been tightened yet.

| Check | What it lets through |
|---|---|
| `single-source` is accepted once a node has been isolated | Such an alert on any range, also after healing. It should need a cut-off voter and kin |
| Doubt spreads to both halves once a merge is ordered | Blaming or discarding a node's sound half, even if the merge is abandoned |
| The simulated operator settles 16 rows at a time | Settlements of up to 256 are not held to the bound on a turn's work |
| The watch for flapping excuses a new upper half for a second | A half that changes version or has no leader in that second is never watched |
