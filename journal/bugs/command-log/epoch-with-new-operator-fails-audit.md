# After an epoch that kept a discarded change of operators, `audit` failed for good

**Found by** the independent attempt on the fixes of charters, on real processes. [Keeping discarded amendments](../backups/epoch-restores-revoked-key.md) had brought it in.

**How it showed.** An operator was replaced on blocks that an epoch discarded, and the new one signed the epoch. Every process followed the log, but `audit` stopped at the epoch's block and blamed all four approvers.

**Cause.** The kept amendments are in no block. An auditor knew only the log's charters, so it checked the epoch against operators who had not signed it.

**Fix.** When a block begins the very epoch that the charter file has for that parent, the auditor takes the file's charters up to it. It still checks their signatures. `archive` does the same.

**Test.** `an_audit_follows_an_epoch_whose_operators_came_of_a_discarded_amendment`.

**Cost.** Auditing such a log takes a charter file that has the epoch.
