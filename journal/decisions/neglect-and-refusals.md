# Neglect, and refusals that no one hears of

> **The rules and the command log.** No batch ends unheard, and no traffic puts off the standby.

**Problem.** A coordinator that was written without sight of the drills beat 0.2.0 twice. It held repair for as long as it liked,
and it had a range deletion refused with no alert. The drills `costly-messages` and `expiring-head` repeat both.

| One run each, default `dev` cluster | 0.2.0, release build | Now, `dev` build |
|---|---|---|
| `costly-messages`: from the evidence of a death to the end of repair | 28.9 s, once the drill gave up; no `coordinator-idle` | 5.9 s; alert after 5.1 s |
| The same: peak memory of the two approvers under attack | 1.3 GB each | 35 MB each |
| `expiring-head`: time to the alert | None in 15 s, twice | 0.6 s, twice |

## Neglect

The old timer asked whether the coordinator had an excuse, and started again whenever it found one: a pause of 500 ms, or 6,000 due
moves of any kind. It also needed block time to agree, which runs at half speed after wrong dates. Each was a way in, and each
has a test in `neglect.rs` that fails on 0.2.0.

| Option | Why not |
|---|---|
| Keep the resets, and only make pauses dear to cause | The next cheap pause would open the hole again |
| No allowance for pauses or halts at all | A coordinator would lose its turn, with an alert, whenever a quorum came back |
| One 5 s limit from the evidence to the last repair | A rack of 18,000 repairs takes an honest coordinator several batches |

So there is one clock that only goes forward, and stands still while the log cannot grow. Repairs earn time only by repairs, up
to 12 s. The cost: where ordering a rack's repairs takes longer than that, as with 450 nodes on one machine, honest coordinators
take turns and `coordinator-idle` is raised. Repair goes on.

A second independent coordinator found that proposing is not repairing: it sent copies to a node that was down and not yet dead,
and 7 of 23 ranges waited 67 s with no alert. Dismissing it afterwards would have left those orders open, and the rules cannot refuse
them, since the log does not know who is down. So voters keep such a batch out (`destinations.rs`), and the repairs stay due: the turn
then passed within 9.7 s in six of eight runs of such tactics. In the other two no batch was refused. A range whose *only* legal destination is down still waits for that node, under any coordinator.

## Refusals

The hole was a `return` in a function that had three ways to say nothing. Reading for its relatives found more: a batch behind 64
others, a harmless batch that was never logged, a false proof of a fork, a block under an invented charter, a map or a charter from
a coordinator. Patching each would have left the next, so a handler now returns a `Denial` that its caller cannot ignore, and silence
needs one of three named excuses.

A repeat within 3 s could not be told from an honest retransmission. Acknowledging each batch would have kept retransmissions, and
with them the doubt whenever an acknowledgment was slow. Links are reliable while they last, and a batch is planned again after 2 s
anyway, so coordinators now send once. Any second copy is then worth a notice.

A second independent coordinator then found three things still unreported: a copy sent twice before its verdict, a first copy held
back from one approver for a second, and polls that name a rival head. All three now raise notices. A first copy within 0.6 s of the
verdict stays silent, as one lost packet causes the same.

We first made every deferred report wait until the log had grown, in case a block was certified and not yet spread. That silenced
forged warrants while the log stood still, which an existing test caught. A charter is older than any block under it, so those claims
do not wait.

A snapshot that poses as *behind* the log is still passed over: a deposed leader honestly sends the same.
