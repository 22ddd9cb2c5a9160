# A copy remembers how far it has spoken ahead of its disk

> **Trust.** A term or a note that a crash took could hide the next start's deposits. Three cures cost service or broke something, and the fourth is a line on the page.

**Problem.** In two of 300,000 seeds of Raft beside a liar, an honest copy backed a second history. Both stayed once the harness sent deposits only after their sync.

| Seed | What happened |
|---|---|
| 8721037392 | A copy answered in term 2, crashed back into term 0, and deposited an entry of term 1. Its peer took no deposit from a term before the one in which it had heard that copy |
| 8721179522 | A copy had entry 3 noted, lost it in a crash, and deposited another entry 2. Its peer keeps only the greatest claim |

In both, a word that the disk did not back outranked a later one that it did. The figures are ranges that stay stopped after the liar is revoked, of 10,000 seeds with three voters, and entries answered in 2,000 with five.

| Cure | Stopped | Answered | Verdict |
|---|---|---|---|
| None | 72 | 2,040 | |
| Keep the term on the page | 71 | 2,038 | It mends only the first |
| That, and ask for no note beyond the disk | 86 | 1,813 | A copy with a slow disk applies nothing ahead of it |
| Release nothing until the term is synced, and ask for no such note | 83 | 1,731 | The same, and answers wait for a disk |
| Keep the term, and the note as a debt of its own | 149 | 2,041 | Three other seeds broke. The notebook keeps one debt for a peer, and that one hid the peer's own deposit |
| Keep both, and enter the next term if the entry is gone | 71 | 1,942 | Right, but each such restart costs an election |
| **The same, but only before it makes a deposit** | 70 | 2,006 | Chosen. Whatever it then backs is of a later term, and so outranks the note |

To keep every conflicting claim at the peer would need a new kind of line, and a bound on a liar's. It was not tried.

The line goes where notes go: on the page before the message leaves, and into the log before a stop or a shutting out. Its peer is the node itself. The release before would keep such a line for ever, so none is written until the upgrade is signed.

**Cost.** About 100 bytes on the page for each question or answer in a term of which the disk has no entry yet, or while a note is ahead of the disk. No message, and no sync.

## A million new seeds

In all of them honest copies fail together and in turn. In three fifths a deposit leaves as soon as its entries are synced, as a node's now does.

| Voters | Seeds | Broke a promise | Stayed stopped |
|---|---|---|---|
| Three. 60,000 had a vouch, and 60,000 a lost disk | 920,000 | 0 | 5,398 |
| Five | 20,000 | 0 | 88 |
| Three, during a move | 60,000 | 2 | 378 |
| The same, before this change | 80,000 | 3 | 472 |

**Moves still had a hole,** which was older than this change. In seeds 284368622779 and 284368722971 a voter backs another history after the liar is revoked. In both, the entry that it replaces is the move's first step, and the learner has applied entries that too few voters had.
In the second, the learner and the liar count as the two witnesses of a membership that is not committed. The older code fails 9499940115, 9499963677 and 9499965920, the last two with an old value.
[It has since been mended](a-learner-follows-two-voters.md).
