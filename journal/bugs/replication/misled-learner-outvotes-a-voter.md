# A liar and a learner could replace a voter's history

**Found by** running Raft's liar beside a move on more seeds than its usual 5,000. Two of 50,000 lost an answered write (5919 and 15007).

**Cause.** Two voters can part only if each has left the other out, since each needs the other's word. But no one needs a learner's word. So it was enough that a learner did not hear one voter. The liar gave the learner a fork, and the third voter, which was behind, noted both histories. The learner applied its fork. With the liar it then made two sources for an image, which replaced the voter's data.

That takes a liar, a move and a failed link between two honest nodes, so it is next to the design's known limit. But it took only one end to give the other up.

**Fix.** A learner goes on without a voter only once approvers have lost that voter too. Until then it applies what two voters have passed.

| Other option | Why not |
|---|---|
| A learner always applies only behind two voters | Every repair would ask for witnesses all the time |
| The third voter notes nothing that conflicts with its debts | It cannot tell, while its log is empty |
| A learner's manifest counts for nothing | Two voters that need images would wait for operators |

That left a voter that approvers have lost. [Deposits](../../decisions/deposits.md) did not close it, since voters make none for a learner. So a learner now does without a voter only once operators have given that up. The test is `a_liar_and_a_learner_replace_no_history_of_a_voter_that_approvers_have_lost`.

**Test.** Those two seeds, and the planted bug `learner-goes-on-alone`.
