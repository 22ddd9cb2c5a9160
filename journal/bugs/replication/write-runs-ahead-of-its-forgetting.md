# A lying leader could make two honest copies differ on a forgotten write

**Found by** reading, while looking for more of [the skipped purge](purge-skipped-across-a-split.md). It was shown in a test, and not on real programs.

**Cause.** A range drops sessions and replies as it applies an entry, and never runs a write whose number it has dropped. An honest leader logs nothing behind an unapplied entry that may drop any. A liar could. A follower that had applied that entry then skipped the write, and one that had not ran it.

**Fix.** Followers wait as the leader does. Under an honest leader that can cost a wait for one commit, in a range that is at its limit of replies.

**Test.** `a_write_does_not_run_behind_an_unapplied_one_that_makes_the_range_forget_its_number`.
