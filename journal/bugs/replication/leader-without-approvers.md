# A leader that lost the approvers beside a voter that was out stopped its ranges

**Found by** the independent test of the core, on real processes, in 10 of 10 runs.

**How it showed.** A node lost its link to one peer, and within 2 s its links to the approvers. The ranges that it led failed reads and writes until a link was mended, though the other two voters were sound. With five copies it did the same beside a node that was down.

**Cause.** The leader kept its peer out, and no approver held its [deposits](../../decisions/deposits.md), so it committed nothing. Its followers still heard it, and an ordinary handover waits for the last entry's commit.

**Fix.** Once a parcel has waited for 2 s, a leader that is held up urges a voter that has its entries to stand. Its node calls itself unsettled meanwhile, so no range goes back to it. If every voter is in that state, none hands over.

**Rejected.** Calling the node unhealthy would have been shorter. But if the approvers were at fault, every node with an absent partner would then stop all its ranges.

**Cost.** Such a range waits for about 3 s.

**Tests.** `a_leader_that_has_left_a_voter_out_and_then_loses_the_approvers_hands_over`, and the scripts `leader-loses-peer-then-approvers` and `leader-without-approvers-stops-five`.
