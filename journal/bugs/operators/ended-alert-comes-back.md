# An approver that caught up accused a new key of the old key's offence

**Found by** the independent test of the control plane (`ended-alert-comes-back`).

**How it showed.** One approver was down during an illegal command and the rotation that answered it. When it started, the ended alert came back, and `health` said to revoke the honest new key.

**Cause.** It reported the verdicts of the blocks that it replayed as if they were today's. It did the same for dismissed coordinators, stalled learners and rebuilds.

**Fix.** It reports what a block shows only if it was following the log when the block came, or signed it since it last started. The three that certified a block have reported it, and the one that was away [takes the alert over](alerts-lost-with-disks.md) from them, with its age.

**Wrong guess.** The finder suggested dating such reports by their block. But block time can be a day ahead, which is the cause of [another bug](new-accusation-shown-as-ended.md).

**What failed.** At first any block with its own signature counted. An approver on an emptied disk has signed most of the old ones, as the independent test of this fix showed (`emptied-approver-repeats-reports`).

**Test.** `an_approver_that_catches_up_does_not_report_old_offences_against_a_new_key`.

**Cost.** An approver that was away is not among the alert's reporters.
