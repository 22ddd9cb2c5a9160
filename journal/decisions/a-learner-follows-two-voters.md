# A learner applies only what two voters have passed

> **Trust.** A learner that applied entries on voters' notes could be misled, and then misled voters. Taking that away closed two losses, and deleted a special case. The two that it left were mended later: [the listing's end](../bugs/replication/removed-voter-outlasts-its-listing.md) and [the release](../bugs/replication/overruled-before-a-deposit.md).

**Problem.** In [2 of 60,000 seeds](speaking-ahead-of-the-disk.md#a-million-new-seeds) with a move, an honest voter backed a second history. And a copy that was no voter claimed nothing once the liar was revoked, unless it had voted since its start. So a restart could lose what a voter had passed just before it left. That had been [read in the code](../bugs/replication/restart-gives-up-passed-entry.md). One restart at the end of seed 8589946866 shows it.

**Cause.** A note binds a voter only toward those whose word it needs. No voter needs a learner's, so after a restart it tells a learner nothing of what it may have passed. The learner took notes for enough all the same, and so could apply a history that no honest voter had passed.

| Seed | What the learner then did |
|---|---|
| 284368722971 | The liar sent a voter the step that seats the learner. That voter took the two for two witnesses, and passed an entry before its deposit had left |
| 284368622779 | It was elected on such a step, and gave both voters an image of its own history |

| Option | Verdict |
|---|---|
| Count a joining copy as a witness only from the step that seats it | By reading it mends only the first. Not built |
| Have voters account for learners as for voters | A slow or lost learner would cost writes a note or a deposit. Not built |
| **A learner only follows what two voters have passed** | Chosen. It already did so beside a voter that is out, which is every repair |

Whatever a learner has applied, an honest voter has now passed. So it can go on claiming that after a revocation, as any copy does, and the exception and its flag are gone.

**Cost.** During a drain or a move for balance, a learner asks the follower how far it has passed, where it used to get its promise. It is one round trip further behind. No write waits for it.

## 480,000 new seeds with a move

In all of them honest copies fail together, and in three quarters deposits leave as a node's do. 2,904 stayed stopped after the revocation, which is 0.61%, and was 0.63%. Five broke a promise, for two other reasons. We ran three of those on the older code, which fails two.

**A voter that is removed while it is out was never told** (284467876071, 284467919987, 9690036267 and 9689982581). Its peers closed its account with the removal, and their leases then said that it knew all. Until it read the map or collected its deposits, it and a liar could give an old value to a router whose map still had it.
A node now lists a peer for as long as it keeps a deposit that no copy accounts for, until 10 s after its own map has dropped that seat. Raft's test models that listing, but not its end. So a node that returns within 10 s of a repair has its pairs' reads go through the log for the rest of those. The hole is left only if both that voter and a router hear no approver for longer. To list it until approvers say that it has collected would close that too, and is not built.

**A revocation can release an entry too soon** (284467935953), and that is not mended. The liar is the learner, and two voters restart. The third had been left out, and says that it has gone on without an entry before it has collected the deposit for that. With the revoked node that makes two, so a voter drops what it had promised. In this seed the entry only opens a term, but by reading a write could take its place, and so it could with five voters.
We tried letting no such pair release what a copy has itself deposited. The depositor then kept the entry, but noted the other's longer history, and the seed failed as before. It would have to claim the entry from every voter, as it does after a vouch.

**Tests.** `a_voter_that_was_removed_while_it_was_out_stays_listed_for_routers_with_old_maps` shows the listing on real nodes. `a_liar_and_a_learner_replace_no_step_of_a_move_that_a_restarted_voter_has_passed` has these two seeds and three older ones, and `so_it_does_after_a_restart` the other loss. Two scenarios had begun by putting a learner ahead of the voters. They now assert that it is not, and go on as before.

**It emptied the model's searches of a move.** That model leaves out what copies tell each other of their accounts, so its learner applied nothing, never consented, and was never seated. The searches passed all the same. Only the one that expects a counterexample failed. The model now gives a learner its witnesses, and a search of a move fails unless some state has finished it.

| States | Plain | Joint |
|---|---|---|
| Under the old rule for learners | 240,884 | 496,799 |
| Under the new one, with no witnesses | 98,413 | 98,413 |
| **With witnesses, short of the step that seats it** | 240,884 | 496,799 |
| With witnesses for that step too, which the old rule's search lacked as well. Both pass; not kept, for its cost | 313,953 | 736,169 |
