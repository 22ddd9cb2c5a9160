# An epoch on a log that was behind brought a revoked key back

**Found by** the independent test of the control plane, on real processes, as was its relative `epoch-number-taken`.

**How it showed.** One approver was down while operators revoked a router's key, and the other three were then lost. The epoch's review named only approvers, and the router's old key read data again.
With an older charter file, the epoch got the number of the amendment that the nodes held. No node ever took it, and each was accused of `false-report`.

**Cause.** `draft` built the epoch's charter on the surviving approver's, and asked no one else. The review compared it with that same charter.

**Fix** (`apps/countersign/src/decide/epoch.rs`). `draft` and `submit` fetch the certified maps of the nodes that are furthest on.

- The epoch is built on the newest charter that follows from its block's, and numbered above every one that is known. The proposal carries those amendments, so an offline review lists them, and their operators are the ones who sign.
- `submit` hands them to the approvers with the epoch. Nodes' logs name charters by number, in seals and warrants, so the new log must know them too.
- Every review works out what the epoch would undo of the newest charter that it knows. That takes `--allow undo`, and discarding orders takes `--allow discard`. An epoch whose number has been taken is refused.

**Tests.** `apps/countersign/tests/operating/epochs.rs`.

**Cost.** Both commands wait up to 4 s for nodes that do not answer. An epoch that an earlier release drafted must be drafted again. Observers may now send charters to approvers, which take them only on operators' signatures.

**Why not in the approvers.** If they refused an epoch that is behind their log, thieves with two keys could extend the log and so veto every epoch.

**What is left.** If no node answers and the charter file is old, nothing knows of the amendments. The commands say how many nodes answered.
`known_issue_an_epoch_for_which_no_node_answers_keeps_a_revocation` shows it.
