# An epoch was drafted although no node had answered

**Found by** the author of the fix for epochs that undid amendments, by reading.

**How it showed.** With an old charter file, a lagging approver and no node running, `draft epoch` printed a note and wrote a proposal that brought a revoked key back. `submit` took it too.

**Cause.** The nodes are the only ones who know of such amendments, and their silence counted as "nothing to keep". So did a node's map that could not be read.

**Fix.** Both commands stop at the slip `silent` unless more than half of the nodes have answered, with a map that could be read where one was needed.

**Test.** The two tests of a lagging approver in `operating/epochs.rs` now expect both refusals.

**Cost.** An epoch after the loss of half the nodes needs `--allow silent`.
