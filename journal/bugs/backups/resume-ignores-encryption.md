# `--resume --encrypt-to` passed for a finished backup that was not encrypted

**Found by** the independent test of backups.

**How it showed.** It printed "already backed up" and exited with 0, so a job would take a plain backup for an encrypted one. `--base` was ignored in the same way.

**Cause.** The options were compared only with the plan of an unfinished backup.

**Fix.** `check_agreement` compares them with a finished one's manifest too.

**Test.** `exactness::a_finished_backup_does_not_pass_for_one_with_other_options` failed before the fix. The finder's case was then refused in three runs of three.

**Cost.** None.
