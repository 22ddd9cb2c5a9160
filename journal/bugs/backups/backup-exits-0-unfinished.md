# `backup create` exited 0 with no backup

**Found by** the independent test of backups.

**How it showed.** The place was emptied during a backup, or the store's listing lagged a second behind its writes. The command printed "share 1/1 is done; other shares have 16 ranges to go", and exited 0.

**Cause.** It took every completion that a listing lacked for another share's, even with no other share.

**Fix.** A listing now only shows what is there. What it lacks is asked for by name. A missing completion of the run's own share is an error, and so is a missing plan, or a missing part when the manifest is made.

The same mistake was in two more places. Two shares that ended together could each leave the manifest to the other. And a restore that found its own ranges not noted as written left them to "other shares".

The independent check of this fix found a third (`incremental-on-lost-base-exits-0`): an incremental backup exited 0 although its base's parts were gone. It now looks for every object of its chain, at its start and before its manifest.
It does not read them, which is `verify`'s job.

**Tests.** `an_incremental_backup_fails_if_any_of_its_chain_is_deleted_before_it_ends`, `a_backup_fails_if_what_it_stored_is_deleted_and_never_takes_another_for_its_own` and `a_backup_is_finished_although_its_completions_are_never_listed`.

**Cost.** Two more listings at the end of a backup, and four for each backup that it builds on.
