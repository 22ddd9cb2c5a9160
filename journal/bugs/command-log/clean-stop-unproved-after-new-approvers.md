# A clean stop proved nothing after two approvers were replaced

**Found by** the independent test of operators' tasks, on real processes.

**How it showed.** A node was stopped under a hold, and two approvers were replaced in turn. When the node started beside a down voter, its ranges waited for operators.

**Cause.** A proof needs three approvers that remember the node's last start, and a new approver knew of none.

**Fix.** An approver that joined after the founding, and has no record of a node, asks the other three twice a second, and takes over a start on which all agree. Two would not do: one may have missed a later start, and the other may lie.

**Test.** The approver's `a_new_approver_takes_over_a_start_only_if_all_the_others_hold_it`, and the script.

**First try.** Founding approvers asked too, which also helped one that had lost its disk. But then every cluster with a node that never came kept asking, for nothing.

**Cost.** Two new messages between approvers, which a new one repeats for as long as some node has never started. In the moment of a replacement, a start could still be recorded by the leaving approver and two others just after those have answered.
An old disk would then pass only if an approver also lied, and a voter had missed that start.

**What is left.** An epoch that replaces two approvers at once leaves too few to agree (`known_issue_a_clean_stop_is_proved_after_two_approvers_are_replaced_at_once`). A voter that joined while the node was stopped cannot vouch for it either (`restart-beside-newer-voter`): it would have to take over its fellows' records at the very
step that makes it a voter. And an idle node with dozens of partners takes more than a second to miss one (`shut-out-late`), since its pings have a fixed budget. Neither of those was attempted.
