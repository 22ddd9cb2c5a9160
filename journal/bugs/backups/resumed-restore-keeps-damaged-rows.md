# A resumed restore kept rows from a damaged download

**Found by** the independent test of backups.

**How it showed.** A restore reads each part twice: to check it, and to load it. The store gave one wrong bit in the second reading. The restore stopped and advised `--resume`,
which then exited 0 with the right digest. The cluster held 501 keys of a backup that had 500. Whoever could edit the store between the two readings could add keys despite `--digest`.

**Cause.** A part's hash covers the whole object, so it is compared after the last piece, when the others are loaded. `--resume` erases nothing. Incremental backups were spared, since they
take only the items whose fingerprints they have read whole beforehand.

**Fix.** Full backups go the same way (`Chain::read`). An item is loaded only if it matches a fingerprint, and the fingerprints are compared with their hash before any is used. That removed a branch.

| Not chosen | Why |
|---|---|
| Erase a part's keys before writing it again | Unchecked bytes would still enter the cluster, and a second run could erase what the first has just finished |
| Keep each piece's hash from the first reading | A second mechanism, whose memory grows with the share and not with the part |

**Test.** `a_restore_loads_nothing_from_a_download_that_goes_wrong_after_its_check` spoils a key, and then a value. The planted bug is `load-unchecked`.

**Cost.** A restore of a full backup hashes each item, and holds 16 bytes for each item of the parts that it is reading. That was not timed. It now needs the `fingerprints` objects, as `verify` always did.
