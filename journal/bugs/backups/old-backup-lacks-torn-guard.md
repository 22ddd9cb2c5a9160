# Earlier releases' backups did not demand `--allow torn`

**Found by** the script `old-backup-lacks-torn-guard`.

**How it showed.** One account was restored from an earlier release's backup of a cluster that had made payments, and nothing asked about the torn ones.

**Cause.** A part's name said so if its cluster had run a transaction across tags. Silence meant no, and older backups are silent.

**Fix.** The name now says yes or no, and silence means yes. A cluster that is restored from a silent backup inherits that.

**Cost.** A needless question for an older backup of a cluster that ran no such transaction, and in the cluster that is restored from it.

**Test.** `a_part_may_hold_transactions_across_tags_unless_its_name_denies_that`, and the script.
