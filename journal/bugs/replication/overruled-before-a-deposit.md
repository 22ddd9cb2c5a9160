# A voter overruled an entry of which it had yet to collect a deposit

**Found by** one of 480,000 seeds of Raft's test of a liar, [where it was taken for a fault of revocation](../../decisions/a-learner-follows-two-voters.md#480000-new-seeds-with-a-move).

**How it showed.** Y passed an entry on Z's promise, and on a deposit for X. A liar gave X another history. X told Z that it had gone on without the entry, and with the revoked liar that made two. Z dropped the entry, and then so did Y.

**Cause.** Two voters that have gone on without an entry release every promise of it, since the honest one would have had to promise or note it first. That was true until there were deposits, which a voter collects only when it goes on alone itself.
So the fault needs no revocation and no restart. With five voters, or with four during a move, one liar and a silent voter are enough. We staged that for five, and the entry was dropped.

**Fix.** X overrules an entry only once each other voter has either spoken to it in the present term, or is out and has a deposit of this term waiting. The first tells X of any deposit. For the second, X has had to collect Y's deposits. And Y must collect X's before it can make another, and then enters the new term, in which Z's promise is void.
For that, approvers keep a range's deposit of the latest term beside its greatest, and a node takes the term of a deposit even if it needs nothing else of it.

| Also weighed | Why not |
|---|---|
| The depositor claims its entry from every voter | It does not help while the depositor is silent |
| Deposit for every voter, not only for the one that is out | It doubles the deposits beside a lost rack |
| No release while the voter is silent | Five voters would no longer outlast two failures |

**What went wrong on the way.** At first X put a question to each voter whenever it was asked, which let a liar multiply its messages. It now uses the usual question, and among three voters only after operators have spoken.

Withholding that word also took one of 5,000 fixed seeds into a stall of an old kind, where the test allows none. A copy that had lost an entry in a crash took a liar's other entry in its place, restarted, and then doubted that. It now refuses such an entry. We first tried to end the doubt by the peer's kept claim, and to say the same through `owed`. Neither ended that stall.

**New seeds.** No promise broke in 320,000, with the liar showing any [affidavit](../../decisions/affidavits.md) again: 120,000 with a move, 100,000 with three voters, 60,000 with a lost disk and 40,000 with five voters. The old fault showed once in 480,000, so that says little about it. 0.57% of the moves stayed stopped after the revocation, where 0.61% had.

The seeds that caught the planted bug `believe-old-overruling` no longer did, so that case is now staged too.

**Tests.** The seed, as `a_revoked_learner_and_a_voter_that_was_out_release_no_passed_entry`, and the two stagings in `overrulings.rs`. All three failed before. The planted bugs are `overrule-unheard` and `overrule-before-a-deposit`.
