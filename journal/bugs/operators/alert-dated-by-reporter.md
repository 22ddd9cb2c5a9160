# A reporter's wrong date hid its alert

**Found by** the independent test of the control plane (`alert-dated-by-reporter`).

**How it showed.** A node whose date was an hour behind reported `disk-old`. `health` said `ok`, since it counts only the alerts of the last 15 minutes.

**Cause.** Alerts were dated by their reporters.

**Fix.** An approver dates an alert when a report reaches it, and ages it on its steady clock. Whoever asks sends its own date, and gets the alerts dated to fit that. So the dates of reporters, approvers and the operator's machine all drop out.

**Test.** `no_wrong_date_changes_an_alerts_age`.

**Cost.** A report that was cut off for an hour counts from when it arrives, which is when operators can first see it. Across an approver's restart, age still goes by that approver's date.
