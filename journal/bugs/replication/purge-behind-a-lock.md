# A purge behind a lock made honest copies differ

**Found by** the independent tests of the replication core and of transactions, on the programs of `e1d06905`, with no fault. A snapshot was open, and a `DELRANGE` waited for a transaction that only read one of its keys. Leaders were accused in turn, keys became `DISPUTED`, and backups and repairs failed.

**Cause.** A purge keeps the old value of each key that it deletes. The leader leaves out a key that an unapplied entry writes, since that entry keeps the value itself. It asked whether a read of the key was affected, and since transactions that is also so if only the key's lock changes. So the leader kept no value, and its followers did.

**Fix.** The leader asks whether the key is written. It costs nothing. A leader that replays such an entry now gets what its followers got, and reports that its old claim was another.

**Found beside it.** The seeded mix hung in 10 of 100 seeds. A purge lists only what is applied, and behind an unapplied opening or piece it listed again and again, with no pause, until that was committed. We first took the hang for a slow test. The leader now logs nothing more until that entry is applied, which holds the range's writes for one commit.

**Tests.** `a_purge_right_behind_a_lock_keeps_the_locked_keys_value_for_a_snapshot`, the planted bug `purge-skips-locked-key`, `copies_end_alike_whichever_way_each_came_by_a_mix_of_all_entries`, and the scripts `purge-behind-lock-disputes-snapshot` and `purge-behind-lock-stops-repair`.
