# A copy opened a snapshot under another id than its leader

**Found by** the simulator, in `proofs` seed 144007165 at `6a757378`. One copy said that it lacked a snapshot, though none of its range's rows was wrong.

**Cause.** A snapshot's id is worked out from the range's last change, and each copy took an entry for a change if it had changed a row there. A write that did nothing on an altered copy so left it an older last change. That outlasted the altered row, and a split handed it to both halves.

**Fix.** Under [the second meaning](../../decisions/meanings.md), every command that may change data counts as a change on every copy. Those are just the commands that a hold pauses, so no snapshot that could be made before is lost.

**Test.** `a_copy_on_which_the_last_write_changed_nothing_opens_the_same_snapshot_as_its_leader`.
