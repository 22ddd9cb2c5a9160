# A new node's copy waited for good beside a lost voter

**Found by** the simulator: `promises` 5 and 8, among the seeds that every change runs.

**How it showed.** A cluster lost power a moment after its first start, and one node for good. Another's copy never recovered, and `draft vouch` did not list it.

**Cause.** Since [an emptied disk may not pass for new](emptied-disk-passes-for-new.md), an approver that has restarted records a blank disk's start, but not as its first. A blank disk without that proof counted as an emptied one, for which operators cannot vouch.

**Fix.** If no witness knows of an earlier disk, and a fellow voter has known the node since its first start, the copy is merely unproved. Operators know whether they have emptied that disk.

**Test.** `proofs::witnesses::operators_can_vouch_for_a_new_disk_for_which_approvers_came_too_late`, among the node's scenarios.

**Cost.** If an emptied disk's witnesses have all lost their records too, `status` offers `draft vouch` for it, and signing that can lose writes.
`known_issue_vouching_for_an_emptied_disk_that_no_witness_knows_loses_no_write` shows that, and `known_issue_a_new_cluster_for_which_approvers_came_too_late_needs_no_operator` the wait.

**Wrong guess.** In the first seed the copy had recovered, and had not yet noted that. Noting it sooner would have left the second, where it never had.
