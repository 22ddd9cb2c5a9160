# An entry that was altered in memory was reported as a fork

**Found by** a scenario that was kept as an expected failure.

**How it showed.** A copy that caught up reported `forked-range`, and began an election. No node lied, and no log differed.

**Cause.** A source checks the stored entries that it sends. Those that the asker already had it skipped unchecked, but hashed, and it gave that hash as its word.

**Fix.** It skips only intact entries. An altered one then stays in the slice, so the source gives nothing and the asker turns to another.

**Test.** `an_altered_entry_that_a_source_skips_is_not_reported_as_a_fork`, which failed before.

**Cost.** One more checksum for each skipped entry.
