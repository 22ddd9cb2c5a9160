# An epoch that replaced all four approvers stopped the log for good

**Found by** the independent test of the control plane, on real processes.

**How it showed.** The old approvers took the epoch and stopped. `submit` could not write the new charter file, since it first wanted an answer from a new approver, which cannot start without that file.

**Cause.** Nothing checked that the new approvers could get the log. The manual's other way, to copy an old approver's folder, is refused because folders are stamped with their owner.

**Fix.** `draft` and `submit` refuse an epoch unless an approver that stays has answered with a log that reaches its block. That also covers an epoch that keeps only an approver which is lost. After a theft of all four keys, operators keep one, which the log bears as its one faulty approver, and replace it by an ordinary amendment.

**Test.** `an_epoch_must_keep_an_approver_that_has_the_log`.

**Cost.** Replacing all four takes two decisions.
