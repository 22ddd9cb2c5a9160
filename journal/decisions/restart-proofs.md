# Restarts that rest on proof

> **The data path.** One proof for a stop, a crash and a reboot, and no timer.

**Problem.** A copy that restarted beside a silent voter waited 60 s, and then went on if its disk had passed a test: nobody remembered its log
being longer. That was both too slow and unsafe, and we saw each on real processes.

| Steps | What 0.3.0 did |
|---|---|
| One node is down, and another process crashes | No service for 60 s |
| A host is replaced, with a new key and an empty disk, while the leader is paused | The old marks failed to verify under the new key and were skipped. The empty disk passed, and an acknowledged write was lost with no alert |
| A disk loses its last 700 ms | No mark was that new, so it passed, and the write was lost |

Checking former keys mends only the second. The cause of all three is that the wait proves nothing: S and T cannot tell a disk that has forgotten a promise
to L from one that made none.

## Options

| Option | Why not |
|---|---|
| Send a mark with every acknowledgement, to the third voter or the approvers | The promise would have to wait for the mark, which puts a second round trip into every write, or needs all three voters |
| Believe the disk sooner | It is the same loss, sooner |
| Never go on without a voter | Every crash beside a dead node would need operators |
| Three proofs side by side, as first planned: a clean stop, a page, and signed marks that list the peers that are shut out and that approvers sync | It works on paper, but the third needs a signed format of its own, an order among marks, and a second store at every witness |
| **One proof, with three ways for a start to leave its promises** | Chosen |

The step that made it one: **letting a peer back is a new start.** Shutting a peer out is then just a clean stop toward that peer, and costs one local record
and no message. To let it back, the node adds one to its id and has witnesses record that, by the same exchange as at a start. A disk that has lost that record
does not know the id, and gets no one to vouch for it.

Other things had to change with it.

- **Witnesses keep their records on disk.** [Earlier](clean-stops.md) we rejected that for its sync. But a power cut takes approvers with it, and a witness on an old disk is a
  fault that the proof already counts. It also deleted the carrying of records across a witness's clean stop.
- **"The very next start" was too strict.** A process that crashes twice in a row, or a witness that was down for one start, would have left a range waiting for
  operators with nothing wrong. The disk now knows its last 32 starts, and a witness keeps the number of the start since which it has held only ids that the disk knew.
  Our first idea was to accept any `before` that the disk knows. That hides a foreign start behind a short one of our own.
- **The disk lists the copies that have not recovered,** where the clean stop listed those that had. A list of the recovered is always late for a copy that was born a moment
  before a crash. The list is made once for each start, from a map that is newer than the start, so any other copy is new and has promised nothing. That also replaced the second timer,
  which lowered a disk's fence after two minutes.
- **"The same voters" was too strict as well.** A crash during a repair, with a joining voter that the disk had not heard of, would have waited for good. One voter
  that has been there throughout is enough, since a start that approvers did not see was recorded by all the voters of its time.
- **Peers no longer keep marks.** They were there to narrow the window of the test, which now only fences. With them went the half second that the test waited for peers.

## The decision

It could have been a new kind of entry. It is a field of the charter instead, like a maintenance hold: a node that takes the map from a snapshot still sees it, the
charter's number makes it count once, and `draft`, `review` and `audit` needed next to nothing.

## The leader's clock

Followers refused an entry whose clock had run ahead of their own. After a power cut the first entry that they saw was the one in flight, as old as the outage, so
they refused the next for four times as long. We looked for a guard that refuses only what no honest leader can send.

| Option | Why not |
|---|---|
| Take the baseline only from an entry that is known to be new | Any entry may be delayed for any time, so the bound may never tighten, and a leader can save up time for a jump |
| Refuse only the expiry of an id that is young by the follower's clock | The entry that made the id may have been delayed too. Raft cannot skip a refused entry, so the range would stop |
| Refuse, and force an election | It works only if both followers refuse. If one has accepted, the other must ask it or take its word, which is the machinery that we were deleting |

So for a while it only reported, and a hostile leader could end `ONCE` ids early: in the simulator a jump of four days made a payment apply twice.
We guessed that a second voter's signed reading of the clock would get the promise back. [What did](the-ranges-clock.md) is a little different.

## Other checks that could not be made

We looked for the relatives of the skipped mark. A mark that fails under all of a node's keys is now reported, and its approver does not count. A learner took entries that bore no seal for it; that
went with kin. A copy that recovers under a new key still takes entries that were sealed for its old one. Refusing them would leave no leader after a restart of several nodes with new keys,
so the copy logs a warning and is unchecked until it has been compared.

## What we know is left

- A disk that is put back, after a start that no approver saw, followed by a change of voters, a second start that fetched the change but did not finish recovering, and a silent voter, could be vouched for
  by the new voter. We did not store the voters with each copy's last recovery to rule that out.
- A virtual machine that is put back together with its memory keeps its page. Only approvers' marks can notice that.

## Checks

`base/types/tests/starts.rs` runs the real `History` and `Register` through three starts, with a backup, an empty disk, a lost page and a witness that loses its records. It fails as it should if a peer
is let back without waiting for the witness. Its first form kept every message for ever, and had not ended after four minutes, so it now keeps the last two each way: 1,227,557 states. Raft's model, with a clean stop of all three copies or any two, has 1,658,614.

On real processes under load, in a debug build on a machine with twice as many runnable threads as cores, every range served 0.2 to 1.0 s after a restart beside a dead node (eleven restarts in two runs).
Release 0.3.0 served the old value in all three tests of a bad disk, and took 49.8 s after a 70 s outage of both followers.
