# The guard against torn transactions missed deletes, standbys and backups

**Found by** the independent tests of backups and of the operators' tools.

**How it showed.** A restore of one account undid half of a transaction without asking for `--allow torn`.

**Cause.** A range noted only live transactions that set a key.

**Fix.** Deletes count too. A backup notes in its parts' names that its cluster had transacted, which needs no new format, and the digest covers. A replay sees it in any record with a key outside its home's tag. Both pass it on to the ranges that they write.

**Test.** `a_transaction_that_only_deletes_counts_as_tearable_in_its_cluster_its_standby_and_its_backups`, and the script `torn-guard-misses-deletes-and-standbys`, also with `STANDBY=1`.

**Cost.** Deletes had been left out [on purpose](../../decisions/torn-transactions.md). A script that empties two tags with one `DEL` and restores them now needs `--allow torn`, as three of our own tests did. The records of a restore in the first cluster also span tags, so its standby may ask needlessly.

**Left.** Earlier releases' backups lack the note. With `--allow torn`, transactions are torn: putting back one side only is what the operator has asked for.
