# An alert that had been shown was gone after a restart

**Found by** the independent test of the control plane (`alert-lost-in-restart`).

**How it showed.** `alerts` listed `disk-old`. All four approvers were restarted with SIGTERM, and it was gone for good.

**Cause.** Approvers acknowledged a report at once and saved it within a second, and saved nothing when they stopped. A reporter sends nothing again that has been acknowledged.

**Fix.** When an alert begins, ends or begins again, the approver syncs it before it acknowledges any report. It also saves at a clean stop. Further reports of a standing alert are still saved within a second, so a flood costs no syncs.

**What we did not do.** Reporters could send everything again to an approver that has restarted. That fails when the reporter is gone, as the node in a `disk-old` often is.

**What failed.** At first every turn with a new alert waited for the disk. When 256 nodes reported at once on a crowded machine, approvers then did not answer `alerts` in time, in one run of three; we take that for the cause. Syncs are now at least 250 ms apart, and acknowledgments wait for them.

**Test.** `an_alert_that_was_just_shown_outlasts_a_power_cut_at_every_approver`.

**Cost.** Two synced files, up to four times a second while new alerts come. An alert can be shown for that long before it is saved, and is then lost only if its reporter and all four approvers fail together.
