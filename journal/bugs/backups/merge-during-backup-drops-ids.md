# A merge during a backup let the upper range's ids expire

**Found by** a reader of the backups' fixes as a lead, and shown by the second independent test of operators' tools (`merge-during-backup-drops-ids`).

**How it showed.** A backup verified, and held a payment without its `ONCE` id, so the payment applied twice when it was resent after the restore.

**Cause.** While a backup's snapshot is open, a range expires ids as of the moment at which it opened, by its own clock. Two ranges' clocks run differently if one has been down. A merge kept the lower range's moment, which was then too late for the upper range's ids.

**Fix.** The merged range keeps the earlier moment.

**Test.** `merged_ranges_keep_the_ids_that_either_had_at_a_backups_moment`.

**Cost.** The day for which a backup may keep its snapshot is shorter there by the difference. Under rules before version 4 [a merge waits for the backup instead](../upgrades/merge-replays-differently.md).
