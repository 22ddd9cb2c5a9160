# Deposits for a copy that is out

> **The data path.** Unfinished, and no part of the product: approvers hold what a node backs without a peer, so that failures in turn lose nothing to a liar.

**Problem.** [Claims](claims.md) leave a liar three ways to lose a write: failures in turn, a cut that hides a node from approvers, and a restart that forgets a note or a promise. None has been shown to be forced.

| Option | Verdict |
|---|---|
| Claims that never lapse | An honest range would need operators after any two failures in turn |
| A notary for each range | It changes the map, the rules, moves and elections |
| Deposits | Built, as [a patch](deposits.patch) that does not pass its tests yet |

**Design.**

- Before a copy passes an entry without a peer, three approvers and its own disk hold the entry's signed link.
- An approver grants no claim, and takes no deposit, until the node has collected its peer's. Those become debts.
- Notes and unsynced promises go on the page before they leave, and into the log before a stop or a shutting out.
- A node does without an approver only if a router misses it too. One loss is then left: a node and a router are cut off from the approvers and the third copy, and the liar reaches both sides. That looks like the death of all those, which failover must survive.

Each write beside a down node would cost two round trips to approvers and two syncs more. That is not measured.

| Check of the patch, once each | Result |
|---|---|
| Its model of two nodes and four approvers | Holds in 409,515 states, and breaks without any of five conditions |
| The node's tests of liars | 90 passed |
| Scenarios, which may have been cut short | 611 passed and 18 failed. Not traced |
| Raft beside a liar, with any number of failures, three voters | 4 of 10,000 seeds fail. In 8589941988 no honest copy holds an answered write |
| The same during a move | 4 of 3,000 fail. In 8589934790 a read would be old |
| The same with five voters | None of 2,000 fails, but they answer too few entries to count |
| The simulator, real processes, and a build since its last rebase | Not run |

**Wrong guesses.** A leader cannot count a follower's unsynced promise, since one crash of both followers would then stop an honest range. And a node must keep its own deposits, or its peer's first answer after a restart releases them.
Some of the patch's scenarios lose no write even without it, so their liar needs mending.
