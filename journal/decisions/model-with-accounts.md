# A model check that keeps the accounts

> **Checking.** Raft's exhaustive model forgets what guards against a liar. A second, small one runs three whole copies through every order of a few writes and faults.

**Problem.** The first model is small because it forgets what only decides when a copy sends, and lets any message arrive again. The accounts are mostly such state: questions, nonces and timers.
With them it passed 2 GB, so it dropped them after each step and had every peer out. No exhaustive search then ran the code as production runs it.

| Option | Verdict |
|---|---|
| Keep the accounts in the first model, with smaller bounds | Not built. Its time stands still and every timer is due, so a copy would repeat its question at every input. And its copies get acknowledgments that no one sent in that form, which the accounts take for promises |
| Whole copies, and a network that may repeat and reorder anything | Not built. That is the search that passed 2 GB |
| **Whole copies, links that deliver in order, and time that passes only when nothing else can happen** | Built. Links are TCP, so order loses little. Timers need no abstraction, and liveness becomes a bound on the clock |

It tries every order of deliveries, syncs, writes, a restart that loses what was not synced, and one trouble: a node that is cut off, a cut link, or a slow link.
In every state, no two copies back different entries, a leader holds all that was backed, and a copy that may answer owes what another backs, unless that one has yet to tell it. Within 2 s of any fault the range backs its whole log again.

| Writes | Restarts | Troubles | States | In CI |
|---|---|---|---|---|
| 3 | 0 | 0 | 461,164 | Yes |
| 1 | 1 | 0 | 122,951 | Yes |
| 2 | 0 | 1 | 2,646,982 | Yes |
| 0 | 1 | 1 | 398,538 | Yes |

Together they take 7 s, and found no bug. Of ten planted bugs in the accounts, the two searches with a restart catch five with no liar: `skip-meetings`, `believe-any-note`, `pass-without-the-third`, `never-tell` and `keep-forgotten-notes`.

**A wrong guess.** I first required the leader too to owe whatever a follower has passed. It does not, until it has the acknowledgments. That is sound: an honest leader is the only way by which a write is answered, and a lying one says what it likes.
Nor does a copy that has restarted and cannot reach the other. A read then rests on its node's lease, which lists the other as out.

A write, a restart and a trouble together are too large for CI, and **that search has not been run to its end.** After 197 s it found a stop of over 2 s: a copy that restarts waits that long for a log whose holder has since been cut off. Its bound now allows for that.

It has no liar, no move and no image. `data/raft/tests/raft/liar` runs those at random.
