# `sign` showed a hold, and the signatures gave the cluster to removed operators

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** Two operators had been replaced. With their old keys, a thief ran a private log up to the real charter's number, with itself as operators, and drafted a hold of one node there.
The present operators, with the newest charter file, saw only the hold. The real log took what they signed, and the thief could then sign alone.

**Cause.** A signature covered the whole next charter and named no predecessor. The review was a difference from the proposal's own base, which was checked from the genesis, where removed keys still sign.

**Fix.** There are two layers, since the guide lets operators sign with the ceremony's file, which knows of no removal.

- `Proposal::check_base` holds the proposal against the signer's file, and in `submit` against the log. It also closes two ways that need no stolen key: an amendment with today's next number on a true but old base, and steps that pass through made-up charters with numbers that are taken.
- Under version 4 of the rules an amendment names the hash of the charter that it was drafted on. `sign` demands that, and the rules refuse it on any other charter.

`submit` also fails if only one approver answered, which with an old charter file could have shown a log that replaced keys signed.

**Tests.** `rival_proposals.rs` among the commands' tests, and the planted bug `amend-any-charter`.

**Cost.** 35 bytes in each charter under version 4. Charters without the hash keep their bytes.

**What was not built.** Signing the predecessor's hash *beside* the charter would bind every amendment with no new field. But a process on a discarded branch checks the kept branch's amendments on top of its own, on its way to the epoch, and could then never learn it.
So only the rules check the hash. Demanding the newest file of every signer would have broken the guide's way of signing offline.

**What is left.** An epoch may follow a charter of any branch, so it is not bound, and nor is an amendment under older rules. If the signer's file is old too, the review names every operator, and lists all that has changed since that file.
`known_issue_sign_refuses_an_epoch_on_a_false_charter_with_the_ceremonys_file` shows it.
