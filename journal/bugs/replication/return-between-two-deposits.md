# A copy that returned just after a vouch stopped its range

**Found by** the fault test `so_does_a_follower_that_had_committed_some`, in 3 of 35 runs.

**How it showed.** A vouch dropped writes that only a down node had. That node restarted at once, and one range never became whole. Its copies reported `forked-range` every second.

**Cause.** One of the other two had passed the new term's opening, and the second still waited for its [deposit](../../decisions/deposits.md). The returning copy's claim then bound only the second, which could be no source for an image. Deposits had widened that moment from one message to a sync and a round trip.

**Fix.** A copy answers no question of a voter that is out while its first deposit of a term is on its way. Treating such a deposit as passed was unsafe, since the other's may be held first.

**Left.** The node may let its peer back before that deposit is held. The second copy cannot then tell the first from a liar, and waits. The range also stops if the opening itself has reached only one of the two. The fault test still met this in 2 of 48 runs, so it now waits until every range serves before the copy returns.

**Tests.** `a_copy_with_dropped_writes_that_returns_while_a_deposit_is_on_its_way_is_refilled`, and `known_issue_so_is_one_that_is_let_back_before_the_deposit_is_held`.
