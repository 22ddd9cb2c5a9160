# A slow backup lacked the ids of its moment

**Found by** the independent test of backups.

**How it showed.** With `keep_once` at 10 s, a backup's second share ran 40 s after its first. The backup held a payment without its id, so the payment applied twice when it was sent again after a restore.

**Cause.** Deleting an expired id keeps no old value, so ids expired inside snapshots too.

**Fix.** While a backup's snapshot is open in a range, its leader judges ids by the time at which the oldest such snapshot was opened. So it deletes only those that had outlived their period by the backup's moment.

| Not chosen | Why |
|---|---|
| Expire nothing during a backup | With backups that overlap, ids would never expire |
| Keep old values for expired ids | Expiry would write more than it frees, and a backup is most wanted on full disks. It also changes what stored entries mean |

The first fix took the time from the backup's moment, but the period from the present charter. We had seen that and thought a cut was the operators' wish. The independent check showed a payment applying twice by it
(`cut-during-backup-drops-ids`), since the restored cluster may have the long period. A leader that cannot show that there was no cut since the moment now goes by the longest period of any charter.

**Tests.** `a_cut_of_the_period_takes_no_id_from_a_backup_that_is_under_way` and `a_slow_backup_reads_the_ids_of_its_moment_and_holds_back_no_older_ones`. The planted bug is `expire-under-backup`.

**Cost.** Ids last longer by the time that a backup takes to reach their range, which is at most a day. It is the leader's rule, since a leader also chooses the backup's moment.
