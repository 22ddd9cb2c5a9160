# A purge with a long bound stopped a restore under a prefix

**Found by** the independent test of backups.

**How it showed.** `restore --until --under` failed after it had closed its keys, and so did `--resume`.

**Cause.** With the prefix in front, the bound was longer than a key may be.

**Fix.** Such a bound gives way to the next legal one, which divides all keys alike.

**Test.** `a_purge_keeps_its_keys_and_gets_legal_bounds_under_a_prefix`, and the script `long-purge-stops-restore-under`.
