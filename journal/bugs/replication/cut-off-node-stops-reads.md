# A node that was cut off stopped its range's reads

**Found by** the fault test `a_voter_that_was_given_up_while_the_other_copied_the_leader_comes_back_by_itself`, in every run after [claims](../../decisions/claims.md) were added.

**How it showed.** Writes succeeded, and reads got `TRYAGAINLATER`, even after operators had vouched.

**Cause.** The node had gone on without a paused peer, and was then cut off from all but the router. Its leases went on saying that the peer was behind, so the router took no answer of that peer's.

**Fix.** A node that no other node and no approver answers counts as failed, and no longer says so.

**What failed.** The first fix went by when the node had last listed a peer, and the test still failed in six runs of six.

**Cost.** Beside a liar, that cut is now like any other failure in turn, which is open.
