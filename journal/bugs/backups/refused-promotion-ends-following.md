# A refused promotion ended following for good

**Found by** the independent test of the operators' tools.

**How it showed.** Operators declined a promotion's loss. Every follower then exited 0 at once.

**Cause.** The promotion had taken the ranges over, and a follower called any takeover success.

**Fix.** A promotion that fails hands the ranges back. A follower waits until the promotion has ended one way or the other.

**Test.** `neither_a_promotion_nor_a_restore_ends_within_a_restore_of_the_first_cluster` follows after a refusal. The script is `refused-promotion-ends-following`.

**Left.** A promotion that is killed must be run again. The follower says so, and waits.
