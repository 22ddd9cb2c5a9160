# An old vouch counted as new at a node's first amendment

**Found by** the independent test of the last fixes, by reading.

**How it showed.** In a scenario, a copy waited after two lost disks, and its node restarted. The next amendment, of any kind, ended its reminders of a missing write. The wait itself stayed, so only a liar could have used that.

**Cause.** A node finds new vouches by comparing each charter with the last, and began with an empty one.

**Fix.** It begins with the charter that it starts from.

**Test.** `an_old_vouch_pardons_no_copy_at_the_first_amendment_after_its_start`.

**Cost.** Not measured. Only the charter that a start compares with has changed.
