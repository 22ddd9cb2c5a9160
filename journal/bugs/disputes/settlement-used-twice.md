# A lying leader could use a settlement twice

**Found by** reading what a leader can log without a seal.

**How it showed.** Operators settle a dispute, and clients write the row again. The leader opens the same dispute once more, and logs the old settlement. Every copy puts the row back.

**Cause.** A settlement names its dispute by the entry at which the copies were compared, and the leader chose that name.

**Fix.** A dispute is named by the place of the entry that begins it. The old kind of entry is taken only [from two holders](../replication/unchecked-entries.md).

That left a hole. After a merge or a rebuild the row goes on in another log, and a liar could bring that to the same place. So the name also holds the id of the range in which the dispute began, and no id is used twice.
Naming the range in the settlement would not do: a dispute that a merge has carried over is settled in the very range whose log the liar then uses.

**Tests.** `a_settlement_cannot_be_used_again`, and `a_settlement_cannot_be_used_again_in_another_log`. The latter stood in for a rebuild with two ranges of one id while it was expected to fail, and now rebuilds a real one. The planted bug is `dispute-names-no-range`.

**Cost.** One more kind of entry. Old logs replay as before.
