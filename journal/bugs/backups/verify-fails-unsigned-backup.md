# `backup verify` failed an unsigned backup at a store that answers 403

**Found by** reading [the fix for spares](verify-misjudges-missing-spare.md).

**Cause.** Backups from before 0.3.0 have no signature, and S3 answers 403 for a missing object to whoever may not list the bucket.

**Fix.** For such a backup alone, a 403 for the signature gives a note. It would pass without a signature anyway. `--signed-by` still fails.

**Test.** `nor_does_it_need_a_signature_of_the_earliest_backups`, on a backup that 0.2.0 took.

**Cost.** For such a backup, a signature that the store really forbids reading also gives only a note.
