# A key that was wrong on the leader waited for its whole range to be hashed

**Found by** the authors, as the price of [one comparison](../../decisions/one-comparison.md).

**Cause.** Every answer needs the leader's copy, and the leader gave up its data only after all three had hashed the range.

**Fix.** A leader from which a quorum of the other voters have differed hands over at once. Its successor compares the copies, and hands nothing back for balance until that is done. Who leads decides nothing about whose data is right.

**Wrong guess.** The first test stood for a long hash by stuck reads on the followers. That made them unhealthy, so the read never reached the log, and no fix could have passed. It now loses the manifests.

**Test.** `a_key_that_is_wrong_on_the_leader_does_not_wait_for_the_whole_range_to_be_hashed`.

**Cost.** Two changes of leader, and a second comparison. With only one follower up, the key still waits for its dispute.

**What is left.** The key still waits while both followers' reads hang (`known_issue_a_key_that_is_wrong_on_the_leader_is_served_while_both_followers_reads_hang`).
