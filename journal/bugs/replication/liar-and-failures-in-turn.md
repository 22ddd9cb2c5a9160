# A liar loses writes when its peers fail in turn

**Found by** the review of the design, and then staged in scenarios.

**How it showed.** One honest copy went on without the other and then failed. The other came back, and the liar denied the write, so `GET` gave nil. The same followed if a copy restarted after noting a write, or heard neither its peer nor the approvers. A liar could also give such a copy two writes in another order, or give a learner a history that replaced a lost voter's.

**Cause.** Only the failed copy knew what it had backed. Claims lapsed with their holder, notes and promises were in memory, and silent approvers were overridden after 400 ms.

**Fix.** [Deposits](../../decisions/deposits.md), which has the cost and what is left.

**Tests.** `in_turn.rs`, `a_lying_leader_spoils_no_copy_that_is_cut_off_from_its_peer_and_from_approvers`, and Raft's `a_liar_and_a_learner_replace_no_history_of_a_voter_that_approvers_have_lost`. Each failed before. A liar can still spoil a follower that its deposed leader has left out, since a leader promises its followers nothing: `known_issue_a_liar_spoils_no_follower_that_its_deposed_leader_has_left_out`.
