# An epoch on a log with no block could not be signed

**Found by** CI, in which `an_epoch_keeps_the_amendments_and_splits_that_only_nodes_know` failed once. Its one approver had happened to stop before the first block.

**Cause.** A proposal carries the discarded blocks' charters inside its checkpoint, and there is no checkpoint of the genesis. So `sign` took the kept amendments for changes
that the epoch made itself, and stopped at the slip `undo`.

**Fix.** Such a proposal carries the charters alone. A signer checks them against its charter file as it does those of a checkpoint.

**Test.** `it_keeps_them_also_if_that_approver_has_no_block` empties that approver's folder.

**Cost.** None. Earlier proposals open as before.
