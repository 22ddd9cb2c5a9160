# The feed's check took a ruling on a lock for a second write

**Found by** seed 5 of `verify/sim/tests/feed.rs`, on `1853d438`: "it comes twice".

**Cause.** The check was wrong. A payment had committed at its home, and still held a balance and its id in another range. Operators ruled on the balance and on the id's *lock*. The step that freed them [stated both rows](../feed/ruling-undoes-payment.md), with the right values: the balance had the payment's share once. The check knew that a ruling on a row has such a record, but not that a ruling on its lock has. The node cannot leave that out, since an earlier ruling on the row may have been recorded while the lock was disputed.

**Fix.** Each ruling on a lock, or on a packed holder, lets the rows beneath be stated once more, and only with the values that the replay already has. Any other change in the record, or a further repeat, is checked as before.

**Test.** `a_ruling_on_a_lock_lets_its_row_come_once_more_and_only_as_it_is`.

**Wrong guess.** Packed locks and shared entries. The locks had rows of their own, and the last release records them in the same way.

**Left.** A consumer cannot tell a settlement's record from a client's, and may see an earlier id in it.
