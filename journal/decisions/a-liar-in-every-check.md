# A liar in the simulator, in Raft's tests and in the drills

> **Checking.** Twins of the real node lie in any protocol, and a liar with no program finds what twins do not. What each found, and what is still open.

**Problem.** The simulated liar told only the lies that a range already withstood. [One history](one-history.md) needed a liar that forks, and needed it before the protocol's messages existed.

## Twins

| Way to fork | For | Against |
|---|---|---|
| Rewrite the liar's messages | Cheap | A second history needs results, hashes and confirmations that fit it. That is a second node, written again for each change of protocol |
| Put the liar's disk back, and restart it | One program | It finds that its disk is old, and stops lying. Never two histories at once |
| **Run the real node twice, under one key and one start, and show each side one twin** | It lies consistently in every message, also in those that are added later | Each twin obeys the guards, so it says nothing that an honest node never would |

The idea is that of Twins, by Bano and others. In the simulator (`--mode forks`) both twins restart from one disk with one seed. Messages are rewritten on top of that, for votes, promises, leases, health and refusals.
One honest node at a time is paused, crashed or has its disk hung. No link between honest nodes is cut, since that is beyond the promise.

Before one history, on seeds 0 to 199:

| Lies | Seeds that failed | How |
|---|---|---|
| Twins | 66 | Honest copies applied different entries (33), dropped committed ones (29) or gave up sound data (2), or a client read an old value (2) |
| False votes, and elections that it sets off | 10 | Committed entries were dropped or replaced |
| An empty log in its answer to a restarted copy | 0 | The other honest copy always answered too |
| None of those, but the same failures of honest nodes | 0 | |

Two of Raft's invariants are not checked in that mode, because false votes do break them: a term may have two leaders, and a leader may lack a committed entry. What honest copies apply, and what clients are told, is checked as ever.

## The drills

`forked-range` and `denied-write` use twins too. The drill takes the node's address, and runs both on empty disks in memory, in step, until it parts them. So the node's own disk never holds a lie.
Before one history, both took effect at the first try: an old read and a count that was given twice, and a write that was lost for good. Afterwards neither does, and each raises `forked-range`.

The first run after the protocol showed no effect for the wrong reason. The first twin left the other side out, took a new start id to let it back, and so stopped the second twin before it had lied. Only the missing alert gave that away.
The drill now answers each twin's questions to the other side itself, and checks that the second twin still leads.
`denied-write` then failed to stage its lie in most runs. I blamed a race and unanswered pings. The cause was that approvers told the second twin how long the first one's log was, so it took its own disk for old.
With the two guards `pass-without-the-third` and `ignore-debts` taken out, both drills take effect again.

## A liar with no program

With the first version of the protocol, 98 of 100 seeds of twins passed. That said little: a seed takes a second, and has few restarts. So `data/raft/tests/raft/liar` runs the real Raft copies alone, beside a liar that may send any message about any log.
A run is 400 events and takes a millisecond. A failing one is shrunk by leaving events out, which made most of these plain in twenty lines.

| In 10,000 runs of three voters | First version | Now |
|---|---|---|
| An answered write was lost, or a second history was backed, or a read was old | 56 | 0 |
| A copy applied another history, or shunned its honest peer | 2,430 | 0, but see below |
| The range stayed stuck after the liar was revoked | 642 | 0. In 30,000 runs, 2 |

| Fault | Cure |
|---|---|
| B passes a write on C's note, restarts and meets C. C then restarts and meets B, but B's doubt raises no debt. Each failure was over before the next, and the write was lost | B keeps what C said it had noted, and hands it back. Making the doubt itself a debt was rejected: it can cover an entry that no quorum had, and stall honest copies |
| C forgets a promise, or what it has passed, because it answered B's meeting before its own sync | That one answer waits for the sync |
| A claim hid its doubt behind a request for a note, which the other then refused | A doubt is always stated |
| A late answer noted more than its question had asked, and the debt was lowered meanwhile | A note counts only as far as its question claimed |
| A copy that was behind applied the liar's entries, since an honest voter was merely further on | It asks that voter for the hash of its own last entry |
| A copy applied entries while a voter was out, took them for passed later, and never told it | The voter is untold from the moment that they are applied |
| The liar's word on what is committed outlived its term, and two copies kept each other asking for it | It ends with a revocation or a report of a fork |
| After a fork within one term, promises were compared by term and index, and never released | A voter that holds another entry in that place releases the promise to itself. A revoked voter counts as one of the two that release all |

One cure was built and taken out again. A follower passes entries without its honest leader's promise, and could apply them after that leader had gone on without them. Tracking which leader had been exempt removed six of seven such runs. The rest came by other ways, and all of them need a copy that is out, so they belong to the first item below.

## What was open

[A later decision](nothing-on-trust.md) closed most of the first, and [a fix](../bugs/replication/liar-and-lost-disk.md) the last.

- **A liar can spoil the data of a copy that does not hear its honest peer,** or that is so far behind that the peer has trimmed the entries. Such a copy must apply entries on one voter's word, or it could never catch up while the third is down. The liar can give it genuine writes in another order.
  The copy backs no answer from them, since it finds out when it reaches its debt. But it needs an image, and so the liar's help or operators' word. It counts as failed until then. A learner can be misled likewise. Hashes in the stored missed entries would close the case of trimming.
- **A range can stay stuck after the liar is revoked.** That was so in 16 of 4,000 runs with five voters, and in 142 of 4,000 with a move. Nothing was lost in any. Those that were read end with two honest copies that are each locked to a fork which neither has passed, mostly after restarts. They are not all traced. Two causes are known. A copy that takes a request for a note as word of a commit keeps that past the term, asks for the note in every term, and is locked by its own request. And a revoked learner does not count toward a release.
- **A liar beside a lost disk.** A write that the third copy has only noted is then on no honest disk. The emptied copy's blank claim lowers the debt, so the range goes on without the write and does not wait. Neither check empties a disk beside the liar.
