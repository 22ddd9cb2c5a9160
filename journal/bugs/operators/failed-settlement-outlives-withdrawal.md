# A settlement whose `submit` failed took effect after its withdrawal

**Found by** the independent test of the fixes to operators' decisions, on real processes.

**How it showed.** The link between a range's two live voters was cut, so `submit` gave up. Operators enacted `draft acknowledge`. The link returned, and the settlement deleted the key.

**Cause.** The leader had logged it already. [Only the request is checked](withdrawn-settlement-deletes-key.md), since a follower cannot tell whether an entry was committed before the amendment.

**Fix.** A leader first commits an empty entry. It logs the settlement only then, if it was asked within the last second and knows of no withdrawal.

A link can still fail between the two entries, and no number of rounds avoids that: the last entry may or may not have been committed. So nodes say in their heartbeats whether a log has such an entry. The `submit` of `draft acknowledge` waits for those nodes, and for every live holder of a disputed row to have the amendment. Otherwise it fails and names them.

**Tests.** `a_settlement_that_its_range_could_not_take_does_not_outlive_its_withdrawal`, which failed before, and the script of this name. The wait in `submit` has only a unit test of its rule.

**Cost.** One more entry for each settlement.

**Left.** `submit` misses a leader that logs the entry and dies before its next heartbeat, once it has been declared dead. A lying leader can still log a withdrawn settlement.
