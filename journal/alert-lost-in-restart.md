# An alert that had been shown was gone after a restart

**Found by** the independent test of the control plane (`alert-lost-in-restart`).

**How it showed.** `alerts` listed `disk-old`. All four approvers were restarted with SIGTERM, and it was gone for good.

**Cause.** Approvers acknowledged a report at once and saved it within a second, and saved nothing when they stopped. A reporter sends nothing again that has been acknowledged.

**Fix.** When an alert begins, ends or begins again, the approver waits for its disk before any message of that turn leaves. It also saves at a clean stop. Further reports of a standing alert are still saved within a second, so a flood costs no syncs.

**What we did not do.** Reporters could send everything again to an approver that has restarted. That fails when the reporter is gone, as the node in a `disk-old` often is.

**Test.** `an_alert_that_was_just_shown_outlasts_a_power_cut_at_every_approver`.

**Cost.** Two synced files for each turn that brings a new alert.
