# Drills, and what they found

> **Checking.** How a drill knows what it achieved.

## The problem

A drill that passes proves little by itself. It may have met a closed port, lost a race, or believed its own messages.

## How a drill knows

**It replays the log itself**, from the genesis, with the observer's key, and reports nothing. Embedding the usual follower
would have been less code, but a follower raises alerts of its own, and a drill would then have counted those.

**It checks which check it met.** A refused command's verdict must be the expected refusal, and a refused forgery's alert
must name the expected rule. `scripts/sabotaged-drills` then removes those checks and requires the harm to happen.

**It runs beside the real process**, as a guest with the same key, so most drills need no process control and work from any
machine. That failed in three places:

| Problem | What we did |
|---|---|
| Nodes answer a node, not a connection, so a guest never sees a snapshot request or a copy's account | The drill claims the node's own link, and races the real node for it |
| A router accepts no link | The drill runs one more router, and rewrites what reaches it |
| A key cannot make the real coordinator silent, or a rack fail | The drill pauses processes, or waits for someone to stop them |

Pausing won over killing because ids in `cluster.json` stay valid and nothing needs a restart. It is also the harder case for
peers, since no link closes.

A forged entry borrows the real leader's term and is repeated 1,024 times. A higher term would have been simpler, but a
follower cuts its log before it checks the next entry, so the drill itself could have destroyed an acknowledged write. That is
the lie inside Raft that the threat model concedes.

## What they found

The first run of all 28 drills failed five. No write was lost in any.

| Drill | What happened | Fix |
|---|---|---|
| `hidden-moves` | After any death, an illegal move that named an older head was merely stale: no alert, and the coordinator kept its turn | The map keeps recent deaths and revivals, and judges the move again among the nodes alive at that head |
| `frozen-log` | A router gave its report to the only approver that answered, which was the liar | It also goes through a node, unless two approvers answer |
| `false-reports` | A coordinator's key put accusations against nodes into `alerts`. Any key could call a sound block illegal, with its genuine certificate for evidence | A report must be of something that its signer's role can see. Approvers refuse one about a block that they have replayed |
| `stuff-log` | One node's key added 10.3 MB to the log in 3 s | A quota of log space for each node: 1.2 MB in the same drill |
| `stalled-copy` | A move to a silent node was open after 40 s. Repair had emptied the node, balance had sent it more copies, and each of those earned it time | A silent learner earns none: abandoned after 10.3 s |

Later runs showed a sixth: two of five recoveries from a certified fork took 11 s, because approvers kept offering a snapshot
from just before the epoch's block.

A fork that missed its moment left the approvers locked on different blocks for good, while `status` showed nothing wrong. With two
lying keys that is within the threat model, and an epoch ends it. `status` now says that the log has stopped.

Three more came from reading the code. One approver could replace the evidence that the others showed. One approver's list
of suspects could block the repair of a stalled node, and have every node probe every other. And a node that forged one entry
was shunned for a fixed minute, whatever the charter's time.

In the six passes that `docs/trust/drills.md` measures, three of 168 runs failed through faults of the drills, since corrected. With
the colluding approver, `certified-fork` held three keys and so had a death certified, and once that approver's block overtook
the double vote of `lying-approver`. Once `funnel` found every range resting after its warning.

## Wrong guesses

We expected a flood over many connections to starve the approvers, since links are read in turn. With 500 connections to each,
the slowest report took 0.87 s and the repair 2.9 s, against 0.4 s and about 1 s with 16. So connections per key are not
capped further. For the same reason the flood itself does no harm with the quota removed; `stuff-log` shows that quota's effect.

## Under the promise checker

The checker's cluster splits about once a second. In each of its first five long runs some drill failed, though nothing harmful
took effect.

| Drill | Failed | Cause |
|---|---|---|
| `lying-approver` | 3 of 3 | The product: a double vote or an illegal proposal that came after its block was dropped unread |
| `split-view` | 2 of 3 | The product: `alerts` named only the first proof's signers |
| `funnel` | 1 of 3 | The drill: splits raised the cap while it ran. It now judges each block by its own cap |
| `trickle`, `aim-at-key` | 1 of 3 each | The drills, as follows |

Four runs of the
first and seven of the second on that cluster gave two failures and one. The log showed why.

| Drill | The log | Fix |
|---|---|---|
| `trickle` | In both failures the coordinator lost its turn before the first death. Splits had made moves due as soon as the drill paused it, and it was rightly dismissed for those. The drill began to watch afterwards, and waited for a second dismissal | It does the coordinator's work until the rack is lost, and watches from then |
| `aim-at-key` | The range split by itself, at a client's key. In all seven runs the drill's own split was never ordered, since its key lay inside a tag, so the six passes had tested nothing | It asks for a legal split, requires the order, and judges the range's answer to that order |

The same eleven runs then passed. The next long run failed in `funnel`, which noted a height one block later than the ledger that
it replayed from. It ended before it had cleared the drift warning, so `stalled-copy` found no legal move. The long run after that
correction passed.

Reading the other drills for such races found one in the product. A replay was called a replay only if its sender's head was past
the coordinator's *last* verdict, which on a busy log is often the newer. Approvers now compare with that batch's own verdict.
