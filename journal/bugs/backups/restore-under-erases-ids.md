# A restore under a prefix erased the ids there

**Found by** the independent test of the operators' tools, by reading.

**How it showed.** A payment under `ONCE` was made and its key deleted. After `restore --under` a prefix of that key, the payment's repeat was made again.

**Cause.** Every restore cleared the ids among its keys, to make room for the backup's. One with `--under` brings none. Giving it up erased them too.

**Fix.** Such a restore erases no id.

**Test.** `a_restore_under_a_prefix_leaves_the_ids_that_are_there`, which failed before.

**Cost.** None in speed. An id under the prefix outlives the restore, so a repeat gets its first reply even if the restore has replaced its key.
