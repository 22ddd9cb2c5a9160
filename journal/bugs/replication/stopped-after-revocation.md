# A range stayed stopped after its liar was revoked

**Found by** Raft's test with a liar that may say anything. Seventeen of its stuck runs were shrunk and read, and then twelve more.

| Cause | Fix |
|---|---|
| Copies that lacked a debt elected each other every second, so the creditor never won | A copy that has been at odds over a debt *yields*: it does not stand until it has the entry. That is also what `status` shows as `WAITING` |
| A learner went on claiming entries that only it had. It can never be elected to hand them on | After operators' word a learner claims nothing, since it has backed no answer |
| Two voters must overrule a promise, and a revoked liar counted as one only if it was a voter | It counts in any case, for entries from before its revocation |
| A promise to the revoked node itself, made after the revocation, locked a dead term's opening | None binds while that node stays out |
| A copy took a request for a note as word of a commit, asked for the note in every term, and so locked itself | A leader that would have it drop the entry takes that word back |
| The new leader's log had a step of a move that was impossible after the follower's fork. The follower refused it, and never got to the opening that shows the fork | The leader answers a wrong hash with `Differs` |
| A recovering copy spliced two forks by their terms, or dropped one and fetched it again from the next source | Entries from anyone but their author are compared by hash, and after a drop it asks the same source again |

| Stuck runs | Before | After |
|---|---|---|
| Three voters | 2 of 30,000 | 4 of 100,000 |
| Five voters | 16 of 4,000 | 0 of 5,000 |
| A move | 142 of 4,000 | 22 of 5,000 |

**A wrong turn.** Comparing by hash the entries that a leader repeats in its own term cut the runs' progress by a quarter with five voters, and would have cost the hot path.

**What remains** needs a move, and in nearly every run a restart. A restarted copy may have confirmed its fork, and waits to recover the best log, which is the joining copy's and another fork. The joiner is no voter yet, so its word releases nothing.

## Found on the way

- **Entries of another history were dropped without being kept.** The node finds what to keep by terms, and these had the same. Raft now hands back those that the copy may have passed.
- **A false `forked-range` with no liar.** A voter whose commit stopped at an older term's entry claimed it, where a deposed leader held its own opening. The timer that this started was never cleared. Only a difference that honest copies cannot come to is now reported, and any other is forgotten when it ends.
- **A false `forged-membership`.** The follower in the sixth row also accused the honest leader. A step of the wrong version now accuses only a leader that logged it itself.
- **A learner applied an entry that only its leader had** (`forks` 95201383), because a liar called it committed. A leader now counts as a witness only as far as it has said so itself.
- **A `writes-dropped` for mere upkeep** replaced the detail of one that named a key. None is raised if the log still shows that no write is dropped.

## Two more tries, neither kept

We looked for one rule that would end the stuck moves.

| Try | Stuck moves | Why it was not kept |
|---|---|---|
| After operators' word, a recovering copy stops waiting for a log that has other entries under its own terms | 14 of 5,000, from 22 | It weakens recovery, and the copy then only votes for the fork |
| A copy that has refused a fork claims its own entries against the joiner, which then gives way (branch `history-bound-fork`) | 31 of 12,000 | A new state for a small gain |

Of ten runs that remained, two seem to be the test's own doing: it retires the leaving copy at version 3, which a liar can reach without removing it. In most of the others a restarted copy waits for a joiner's longer log of a *later* term, so no hash shows that there is a fork.

## A liar that is emptied and keeps its key

In `forks --feed` seed 130000718, a liar gave a follower a fork. That one restarted, and the liar said that it had noted the fork. So the follower entrusts that note to the node, for as long as it doubts its log.
Operators then emptied the liar's disk, and ran the honest program under the same key. It took the note as a debt that the true log contradicts, and its own answer kept the follower's doubt alive. `draft vouch` did not end that. Revoking the node does.

We did not let operators' word end an entrusted note. The same picture arises if the *third* copy lies, and the follower holds the only copy of an acknowledged write. Telling the two apart needs proof that the node's disk is newer than the note.
`known_issue_a_range_goes_on_at_operators_word_once_its_liar_is_emptied` stages it.

## After deposits

Failures together used to lose writes, and now mostly end here. Two restarted copies each doubt a different tail, and each has noted the other's. At most one was answered, and neither copy knows which.

| Change | Why |
|---|---|
| A doubt ends when the other copy shows, by hash, that it has passed another entry there | Positions alone showed that only of a shorter log |
| A copy refuses to note an entry in the place of one that it has itself claimed, whatever the term | The note kept the asker's doubt alive |
| A deposit is void once its peer is back, and is ignored once its maker has spoken in a later term | An unused one became a debt |
| After a revocation, a vouch has the copy with the worse tail give it up | There was no way out. That tail may have been answered, so it is kept and reported |

| Runs | Stopped after the revocation | After a vouch too |
|---|---|---|
| Three voters, one failure at a time | 2 of 20,000 | 1 |
| Three voters, any failures | 74 of 10,000 | 20 |
| Five voters, any failures | 6 of 2,000 | 0 |
| A move, one failure at a time | 18 of 5,000 | 4 |
| A move, any failures | 24 of 3,000 | 7 |

**A lead.** A restarted copy's doubt is lowered by positions alone, so it lasts if its peer has promised another entry in the same place. The peer's answer now carries that entry's hash. Using it was not tried.

**Not built.** A copy could know what it had passed, if it recorded that when it first lacked a debt, and passed nothing more until that record's removal was synced. That would end most of these with no operator.
