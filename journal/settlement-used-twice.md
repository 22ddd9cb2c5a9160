# A lying leader could use a settlement twice

**Found by** reading what a leader can log without a seal.

**How it showed.** Operators settle a dispute, and clients write the row again. The leader opens the same dispute once more, and logs the old settlement. Every copy puts the row back.

**Cause.** A settlement names its dispute by the entry at which the copies were compared, and the leader chose that name.

**Fix.** A dispute is named by the place of the entry that begins it. The old kind of entry is taken only [from two holders](unchecked-entries.md).

**What is left,** by reading: a merged or rebuilt range goes on in another log, which a liar may be able to bring to the same place.

**Test.** `a_settlement_cannot_be_used_again`.

**Cost.** One more kind of entry. Old logs replay as before.
