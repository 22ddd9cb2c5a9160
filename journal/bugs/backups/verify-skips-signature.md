# `verify` passed a backup whose signature was damaged

**Found by** the independent test of backups. Of 1,525 damaged variants of a chain, only the 198 with a damaged signature passed. `restore --signed-by` then refused them.

**Cause.** The signature was read only for `--signed-by`, and could not be checked without that key.

**Fix.** The object names its signer, and `verify` checks it in every backup of the chain. That shows damage, and says nothing of who signed. For an earlier release's signature, `verify` checks the form and says that it takes `--signed-by` to check the rest.

**Test.** `verify_finds_any_damage_to_a_signature_of_the_chain`.

**Cost.** A new heading for `signature`, which earlier releases cannot read. They can still restore such a backup by `--digest`.
