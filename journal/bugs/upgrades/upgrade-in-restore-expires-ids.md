# Ids that an earlier release had restored expired before their keys opened

**Found by** the second independent test of operators' tools.

**How it showed.** A restore began under format 4, the cluster was upgraded, and the restore was finished after `keep_once`. A resent payment applied twice.

**Cause.** Restores now load ids undated. The earlier release dated them as it loaded them, and expiry did not look at whether their keys were closed.

**Fix.** An id whose time comes while its keys are closed loses its date instead, and gets a new period when they open.

**Test.** `an_id_that_an_earlier_release_restored_does_not_expire_while_its_keys_are_closed`. The finder's script needs the programs of format 4, so it is not in `tests/bugs`.

**Cost.** None. Such an id whose keys open before its time still has only the rest of its period, so the changelog says to finish restores first.
