# A suggested settlement left keys locked for good

**Found by** the independent test of ranges' state, on real processes.

**How it showed.** A payment's list of locks was in dispute, and operators deleted it, as `draft settle` suggested. Its undisputed locks stayed for good, with no alert.

**Cause.** Only `Finish` frees a lock, and it reads that list. Reminders of old transactions look only at such lists too.

**Fix.** [A range's own rows can no longer be deleted](settled-old-value-shows-later-write.md) while a version may be left. The tester also read that keeping one node's lock and another's list could leave a count of holders that never falls to zero. So a settlement that names one row of a range's transactions must name all that are in dispute, and takes them from one node.

**Cost.** Those rows must fit in one settlement, which holds 16 MiB.

**Tests.** `a_ranges_own_rows_are_deleted_only_once_every_version_is_lost` and `the_rows_of_a_ranges_transactions_are_settled_together`, which both failed with the checks taken out, and the script of this name.
