# A false stamp from an earlier release still stopped the feed

**Found by** reading [the fix for readers' stamps](../clients/readers-key-reaches-sessions.md).

**How it showed.** Under format 6 a reader's key seals a stamp far ahead. After the upgrade clients are served, but the feed archives nothing.

**Cause.** The stamp is part of the range's state, which only ever takes the higher of two. No pulse is genuine for that beat.

**Fix.** Every stamp of an earlier release is limited to one constant, `Stamp::FALSE`, both in a saved copy and in an entry that is replayed. Honest stamps lay far below it, and feeders can begin the beats after it. A node drops the records that it had filed beyond it, so the feed shows a gap and goes on.

**A wrong guess.** We had thought that this needs a new kind of entry, since copies replay different numbers of old entries and would count on from different stamps. But the limit absorbs: an old entry that follows the constant gets the constant. So every copy has the same stamp at each entry.

**Cost.** A comparison for each entry on a follower. The gap can cover honest records that were not archived before the upgrade.

**Left,** by reading. A range that has the constant, and has had no write since the upgrade, gives no record for a settlement. And with over 512 amendments an earlier feeder could follow a false stamp beyond the constant. Stamps then go back at the upgrade, so use a new archive.

**Tests.** `a_stamp_from_an_earlier_release_is_one_that_feeders_can_pass`, and the script of this name, also with `KILL=1`.
