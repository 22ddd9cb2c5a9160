# A process that only the approvers told of another went on voting

**Found by** the independent attempt to break [the fix for two processes](../replication/old-host-returns.md), on real processes. The release before had it too.

**How it showed.** A had shut B out, and its host froze. A copy of its disk was started elsewhere, had a proof, and acknowledged a write with C. Then those two failed, and the old host thawed.
It reported `disk-old`, let B back, and served the old value.

**Cause.** The fix assumed that some voter would object, but the other start had gone on without B. Two approvers' word only restarted copies that had yet to recover. And it was heeded once in a start, so not at all on a disk that had been refilled.

**Fix.** Whenever two approvers name a start that has not been heeded, every copy is fenced and recovers anew. While only one has, and had recorded this start before, its record does not count toward letting a peer back. So a lying approver cannot hide the second objection.

**Test.** `proofs::a_process_that_only_the_approvers_tell_of_another_makes_no_majority`, among the node's scenarios. No test has the lying approver.

**Cost.** A disk that was refilled while the approvers were down recovers once more when they return, and needs every voter for that.
