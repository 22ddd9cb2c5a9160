# A dropped recipient could read balances from later backups

**Found by** the independent test of operators' tools.

**How it showed.** Monday's backup was encrypted to two operators, and Tuesday's, a full one, to one. With her own identity and Monday's manifest, the other found a balance of Tuesday's in a second, by a million guesses.

**Cause.** Fingerprints are keyed and not encrypted. Their key came from the reader's key alone, so every encrypted backup shared it, and each manifest gave it to its recipients.

**Fix.** The key also depends on the set of recipients. So exactly those who know it can open every backup that uses it. Under a new key every item of an incremental backup counts as new, which the format and every reader already allow.

A key for each chain was the other choice, but an incremental backup that drops a recipient would have kept it.

**Test.** `a_recipient_who_is_dropped_knows_no_fingerprint_of_a_later_backup`. The test of encrypted chains used to drop a recipient in the backup whose size it checks. It now checks the size with the recipients unchanged, drops one in a third backup, and restores both.

**Cost.** The first incremental backup after the recipients change, or after the upgrade, is as large as a full one. An encrypted backup that an earlier release left unfinished cannot be resumed. Backups that earlier releases took keep their weakness.
