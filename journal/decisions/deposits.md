# Deposits for a copy that is out

> **The data path.** Approvers hold the hash of what a node backs without a peer, so that failures in turn lose nothing to a liar. Why followers no longer promise before their sync.

**Problem.** [Claims](claims.md) left a liar three ways to lose a write: failures in turn, a cut that hides a node from approvers, and a restart that forgets a note or a promise. Scenarios showed each.

| Option | Verdict |
|---|---|
| Claims that never lapse | An honest range would need operators after any two failures in turn |
| A notary for each range | It changes the map, the rules, moves and elections |
| Deposits | Chosen. The returning copy learns *what* it has missed, so an honest third copy can simply hand that over |

**Design.**

- Before a copy passes an entry without a peer, three approvers and its own disk hold the entry's signed link.
- An approver grants no claim, and takes no deposit, until the node has collected its peer's. Those become debts.
- A note goes on the page before it leaves, and into the log before a stop or a shutting out.
- A node does without an approver only if a router misses it too. No timer does that.

## What the first version got wrong

It failed 26 scenarios, and 8 of 15,000 seeds of Raft beside a liar with any number of failures.

| Fault | Cure |
|---|---|
| A follower promised before its sync, and kept that as a *pledge* until the two met. If both restarted, the meeting released it | Followers promise only after their sync. That deleted pledges, and a write to the page for every write |
| A debt counted as paid once the copy had passed the entry in memory, so nothing kept it through a crash | It is paid once the entry is on disk too |
| A kept debt of a later term released the copy's old tail. But its creditor might only have *asked* for that entry, and could drop it | Only what the creditor has passed releases anything. So a node deposits once more when it first passes an entry of a term |
| A leader gave up a reply before a slow follower's deposit was held. With round trips of 600 ms every request failed | It waits for two more of the slowest voter's round trips |
| A copy that had been cut off took a later term's deposit for a fork | It enters that term |
| After two lost disks, the laggard's deposits needed a second vouch | Writing the disks off gives those up too |

## What its test had hidden

Raft's test of a liar never delivered a deposit, so no copy in it went on alone, and it passed. We noticed only because five voters answered too few entries for its floor, which we had first lowered. With deposits delivered, 14 of 23,000 seeds broke a promise.

| Fault | Cure |
|---|---|
| A restarted copy forgot its deposit if its log had since dropped that very entry, and with it the earlier ones that it had passed | It claims what its log still has before that |
| A copy that applied entries on a deposit, without passing, never claimed them | It claims them as it would after a note |
| The peer refused a deposited entry as if it were a request for a note, or an older answer lowered the debt | A deposit is claimed in the form that cannot be refused, and no earlier word lowers it |
| A learner beside voters that were out applied a liar's history, and gave a voter an image of it | A learner beside a voter that is out applies only what two voters have passed, until operators give that voter up |

We first let a later term's deposit replace an earlier one. That lost a write, since a restarted copy's deposit may be for less than it has passed.

**A slow voter.** Beside a lost voter, one whose round trips took a second failed reads for good: through the log they took three of those. It took three changes to let them go without the log, and neither of the first two helped by itself. A slow node asks for a longer grant, so that a lease can rest on it. A router waits for the last follower's opinion for one and a half of that one's round trips. A fixed 1.5 s delayed reads whose follower had just restarted. And it does not give up on the leader meanwhile.

**A wrong guess.** We had kept early promises for their speed, and found three holes in them before we gave them up. A leader cannot count one at all, since one crash of both followers would then stop an honest range.

## Cost

- Each write beside a node that is out waits for a sync and then a round trip to the approvers, at the leader and at the follower.
- A write waits for the slower follower's sync, for up to 10 ms, and then for its note. Both other copies ask for that note, where only the leader did.
- An approver grants nothing for 1.25 s after a restart. It waits 2.5 s if its disk says that it has given a slow node a long grant. Always waiting that long broke the promise of a failover within 2 s, after a power cut.
- A new copy beside a voter that is out asks two voters before it applies anything.
- A failover with two approvers down waits 700 ms for a router to miss them.
- A leader that crashes with an unsent entry may have passed it, for all that it knows. If a second voter fails before it has deposited an entry of the next term, the range waits for that voter or for operators.
- After `draft vouch` for a disk that is in fact old, the range waits for a second vouch, where it used to drop writes.

## What is left

This was so until [quorums had to meet](quorums-that-meet.md), and approvers [synced their deposits](the-desk.md).

L lies, and B and C are honest.

| Run | B, a router and two approvers | C, a router and the other two | L |
|---|---|---|---|
| 1 | Take a write | Are lost with their site | Honest |
| 2 | Are lost with their site | Answer a read | Honest |
| 3 | As in run 1 | As in run 2 | Shows each side its part of those runs, across a cut that only it can cross |

Neither side can tell run 3 from its own run, and each of those is one lost site, which must heal with no operator. So run 3 loses the write, in any design that survives the loss of two approvers.
The same argument holds for a cut link while all approvers are down, since ranges must fail over without them.
`known_issue_a_liar_loses_no_write_across_a_cut_that_parts_the_approvers_and_the_routers` stages run 3.

With three approvers away a node needs only the fourth, and its peer may have the other three. The peer cannot wait for that one, which may lie.

Two more limits are choices. One router's word makes an approver away, though another router may still hear it. Asking every router would need a message from each to each node at all times. It matters only if two sites hold two approvers each, or if several links fail at once. And approvers save deposits once a second, so three of them that crash together forget the last second's, unless the depositor still runs.

A node once did with two approvers as soon as one was away. [That let both ends of a cut go on](../bugs/replication/both-ends-go-on.md).
