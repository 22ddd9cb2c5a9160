# A second revocation stopped ranges or the log, with no slip

**Found by** two independent tests of the operator's tools, one for approvers and one for nodes.

**How it showed.** One key was revoked. With that in force, a second revocation was drafted, signed and submitted with no warning. The log stopped until an epoch, or ranges lost their majority.

**Cause.** The review counted those that this proposal cuts off, and dead nodes. A member that was revoked a moment ago looked sound.

**Fix.** A revoked key can now be told from any other, so the review counts its owner as lost.

**Cost.** None. Keys that an earlier release revoked cannot be told.

**Tests.** `a_revocation_counts_those_that_are_in_force_already`, the script of this name, and `second-revoked-approver-stops-log`.
