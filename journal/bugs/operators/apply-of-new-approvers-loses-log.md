# One `draft apply` of four new approvers lost the command log's history

**Found by** the independent test of the operator's tools, on real processes.

**How it showed.** `submit` replaced all four in 5 s and exited 0. `audit` then found no approver with the first 89 blocks.

**Cause.** Each step waited until the new approver voted. That begins at a checkpoint, and fetches earlier blocks afterwards, at 2 MiB a second.

**Fix.** An approver's status says where its log begins, and whether it is still fetching. Until it has what another holds, it does not stand in for that one in `can-stop` or `roll`, and `submit` does not retire that one, also in a proposal of one step. `--allow history` overrides the latter, since a liar could claim to be fetching for ever.

**An idea that fell on paper.** Comparing only where the logs begin needs no new field. But `archive` leaves approvers at different blocks, so the one with the most could never have been stopped.

**Cost.** Replacing approvers in turn takes as long as fetching the log, which the guide already asked for.

**Tests.** `an_approver_stands_in_for_another_only_with_the_earlier_log`, and the script of this name.
