# A restore beside a rebuild succeeded with keys missing

**Found by** the independent test of the operators' tools.

**How it showed.** A range was rebuilt from a copy that was behind, while a restore or a follower still retried. Both went on, and 318 keys were missing.

**Cause.** Batches of values changed no stage, so nothing showed that some had been taken back.

**Fix.** Every batch counts itself in its keys' stage, and needs the count before it. Erasing ends with a counted pass that finds nothing. A promotion opens only keys that are at exactly its end. [The decision](../../decisions/counting-a-restores-batches.md) has the options.

**Test.** `keys_are_called_written_only_if_they_have_every_batch_wherever_their_range_went_back` (300 seeds). The scripts `rebuild-during-restore-leaves-hole` and `rebuild-during-beat-holes-standby`. The second no longer stops its first cluster, since a promotion would then be refused before it could show a hole.

**Cost.** A range logs nothing more until each batch is applied. That was not measured. Of two runs on the same keys, one now stops.
