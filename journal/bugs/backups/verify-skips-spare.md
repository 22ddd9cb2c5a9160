# `backup verify` passed a damaged spare manifest

**Found by** the independent test of the changes to the command log.

**How it showed.** `verify` exited with 0 although `spares/DIGEST` was damaged.

**Cause.** The spare was read only when it was needed.

**Fix.** `verify` reads the spare of each backup in the chain, and checks its manifest and signature.

**Test.** `verify_finds_damage_anywhere_in_the_spare_manifest_of_a_chain`.

**Cost.** One more read for each backup. A spare that was missing went unnoticed until [a later fix](verify-misjudges-missing-spare.md).
