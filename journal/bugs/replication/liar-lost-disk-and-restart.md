# A liar and a lost disk hid a write if an honest copy restarted

**Found by** Raft's test of a liar, in 167 of 20,000 seeds in which one copy loses its disk and others fail too. Reading the code for the cause found the last row below.

**How it showed.** An honest copy passed a write and lost its disk. The liar gave it another history, and it backed that with no wait and no alert.

**Cause.** The third copy knew of the write each time, and the knowledge did not reach the emptied copy, or did not last.

| Gap | Cure |
|---|---|
| The third copy reminded it only of its last promise, which a restart forgot. With five voters it reminded it of none, since an honest range may drop what was promised there | It names all that it may have promised. That binds the emptied copy only for as long as it binds the promiser |
| A restarted copy asked how far it might have passed, and believed the emptied copy's "nowhere" | A copy that has lost its disk says that it cannot tell |
| The emptied copy left the third out before they had met, or recovered and restarted before it had the entries | It does without no voter, and stays fenced, until it has met each and holds all that they have named |
| It had fetched the entries just before the meeting, so it recalled nothing, and dropped them later | It recalls them all the same |
| It deposited the liar's entries before the meeting, which replaced the third copy's note | Until then it applies only entries that its old disk had |
| Only the start that found the disk empty waited for peers to collect its deposits | So does each later start, until every copy has recovered |

**A wrong guess.** We had thought that the third copy could not know, since it cannot tell a promise from an entry that came early. It need not: keeping both costs an honest range a wait only in the case below.

**Cost.** An emptied copy also waits for a voter that fails between its status and the meeting. A copy may restart with an unsent entry that the others have replaced. If one of those loses its disk before it has deposited or noted an entry of the new term, the range waits for a vouch. The simulator's seed 2000138 met that, and `known_issue_a_range_goes_on_by_itself_after_a_disk_is_lost_between_two_tails` stages it.

**A bug of the fix.** The emptied copy took a promise of a dead term's tail for proof of a fork, and reported `forked-range` in an honest cluster, in that seed and in 2000323. It now does so only for another entry in the very same place.

**Tests.** `three_voters_back_no_other_history_after_a_lost_disk_and_a_restart_beside_a_liar`, `an_emptied_copy_of_five_keeps_what_the_others_have_promised_it` and `nor_if_the_emptied_node_restarts_meanwhile`. All of 90,000 such seeds pass. Random runs of five voters pass without the first cure too, so that case is staged, and fails without it.
