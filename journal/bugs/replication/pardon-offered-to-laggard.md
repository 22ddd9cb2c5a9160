# A laggard of a range that served was offered a pardon

**Found by** a reading of [the last changes to pardons](pardons-reach-too-far.md), and confirmed in scenarios.

**How it showed.** A copy waited for its image while the range's term leapt, as it does after a vouch. Operators were then asked to give up writes that both other voters had. And after any node's revocation, a copy told every creditor that its debts were waived. We saw the false offer and the false waiver, but no loss from either.

**Cause.** Sixteen terms counted as fruitless if this copy had committed nothing, whatever the others had. The waiver was part of every pardon, though only a vouch names the missing writes.

**Fix.** Terms are fruitless only while the latest entry that the copy lacks stays the same too. Only a vouch waives debts to nodes that are not revoked.

**Tests.** `a_laggard_of_a_range_that_serves_is_offered_no_pardon_however_many_terms_pass` and `revoking_one_node_waives_nothing_that_another_has_claimed`, which both failed before. `a_copy_that_lacks_a_write_while_terms_come_to_nothing_is_offered_one` keeps what the rule is for.

**Cost.** After a revocation, a range whose copies owe writes to other nodes needs a vouch too. The sixteen terms begin again whenever the entry that a copy lacks changes, so a true offer can come later. Not measured.
