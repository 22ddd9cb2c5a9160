# Two disks that lost their last second lost a write in silence

**Found by** a scenario that was kept as an expected failure.

**How it showed.** Two voters took a write while the third was cut off. Both lost power, and came back without it. The range went on, and no alert was raised.

**Cause.** Approvers learned how far a node's log had reached only once a second. They did hold [a deposit](../../decisions/deposits.md) of the write, but the third voter met the others before it had collected that.

**Fix.** Each deposit carries the disk's mark. So a write that is made without a voter is acknowledged only once approvers could show that its disks went back, and [the range then waits](two-lost-disks-serve-laggard.md). A voter that was not out has the write or a note of it, and reminds the others.

**Wrong guess.** We had argued that no fix exists, since only a third party to every write could tell. Deposits have since made the approvers that party, for just the writes that need one.

**Tests.** `two_disks_that_lose_their_last_write_are_not_believed`, which failed before, and `nor_are_two_whose_write_the_third_voter_has_noted`.
Other scenarios run without these marks, as they did before. With them, eight no longer reached what they test, since they need an old disk to go unnoticed. The simulator has them.

**Cost.** One more signature for each message of deposits.

**Left.** Writes that were made, or disks that return, while no approver answers. Ranges must serve then too.
