# `status` did not say why a range waited for witnesses

**Found by** the work on [restart proofs](../../decisions/restart-proofs.md), which left it open.

**How it showed.** A node had shut a voter out, and could not let it back while two approvers and the third voter were down. Two of the range's voters ran, and `status` gave no reason why it did not serve.

**Cause.** Only the node knew, and its heartbeat had no figure for it.

**Fix.** The heartbeat counts such copies, and `status` says `no witness`, with what to bring back. The wait itself remains.

**Test.** `a_node_that_waits_for_witnesses_to_let_a_voter_back_says_so`, which reads the heartbeat.

**Cost.** A byte in each heartbeat.
