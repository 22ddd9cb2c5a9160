# A settlement undid half of a payment in the feed

**Found by** the second independent test of the operators' tools.

**How it showed.** A payment had locked a balance that then became disputed. After the settlement the cluster was right, but a promoted standby had the debit without the credit. There was no gap.

**Cause.** A transaction's record is made at its home, and its share reaches a disputed key only after the ruling. The ruling's record, a `set` without that share, could follow the payment's.

**Options.** A range cannot know which holders have committed, nor their stamps, so it cannot put their shares into the ruling's record. A gap would be true, but costs the standby.

**Fix.** A ruling on a locked row marks the lock, which then admits no more holders. The step that frees it records the row's value. That follows every holder's record, and comes before any later use. The mark is in the lock's row, so splits, merges and images carry it.

**Test.** `a_ruling_on_a_locked_balance_does_not_undo_the_payment_that_holds_it`, and the script `settlement-undoes-payments-in-feed`.

**Cost.** Each step that frees locks looks them up once more, in memory.

**What failed.** My first fix left a lock alone if the same settlement ruled on it. The simulator's [stricter checks](../checks/one-gap-blinds-feed-checks.md) found that within 120 seeds.

**Left.** If the lock's own row stays disputed, the ruling is recorded at once, and put right only when the lock is settled and freed. A range that has logged no write since the upgrade does as before. The feed does not show what a ruling on a holder or an outcome does to its transaction.
