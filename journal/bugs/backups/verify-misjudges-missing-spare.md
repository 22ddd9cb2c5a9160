# `backup verify` could not tell whether a spare manifest should be there

**Found by** the independent test of [the check of spares](verify-skips-spare.md), as a lead, and then shown on real processes (`verify-misjudges-missing-spare`).

**How it showed.** A sound backup of 0.3.0 failed `verify` at a store that answers 403 for a missing object, as S3 does to whoever may not list the bucket. And a new backup passed without its spare.

**Cause.** Manifests do not say which release wrote them, so `verify` asked for every backup's spare, and excused only the answer "not found".

**Fix.** The signature does say: the release that names its key there also writes the spare, and writes it first. `verify` requires the spare of such a backup, and does not ask for any other's.

**Rejected.** Excusing a 403 would pass a spare that is there and cannot be read.

**Tests.** `verify_asks_for_no_spare_manifest_of_an_earlier_releases_backup` and `verify_finds_damage_anywhere_in_the_spare_manifest_of_a_chain`, which both fail on the earlier program, and the script.

**Cost.** A backup that was copied without `spares/` now fails `verify`. It still restores.

**Left,** by reading. For the earliest backups, which have no signature, `verify` still asks for one and excuses only "not found".
