# Stopped backups ended a running one's snapshot

**Found by** the independent test of backups.

**How it showed.** One backup waited for a slow store, while another job failed and was restarted five times a second. The first exited 1, and could not be resumed.

**Cause.** The seventeenth backup ends the snapshot that was renewed longest ago. A running backup renews every 2 s or more, so it looked no fresher than sixteen attempts that had stopped since.

**Fix.** A leader opens a seventeenth only once one has gone unrenewed for longer than a running backup ever does: 10 s, and more in a large cluster, up to two minutes. Until then the new backup waits.
Choosing another victim, such as the youngest, would only have hit a backup that began among the failing ones.

**Test.** `backups_that_stop_one_after_another_never_end_the_snapshot_of_one_that_runs`.

**Cost.** A backup that follows sixteen others within that time waits for the rest of it.
