# A deposed leader skipped a write to keys that it had itself opened

**Found by** reading, in the independent test of the replication core. 22 tries on real programs had not shown it. A scenario now does: the old leader skips an acknowledged write, and differs from the others.

**Cause.** An entry that closes or opens keys has its effect only once it is applied, so nothing may be worked out behind it. Leaders and followers each kept their own note of such an entry. A leader that became a follower did not look at the note that it had made as leader. If it learned of its entry's commit together with a later write, it judged that write by the old list.

**Fix.** There is one note, `Ahead::barrier`, which both roles obey. It costs nothing.

**Why it was hard to show.** A leader that is cut off logs `Unanswered`, and the cut of that entry makes it work everything out again. One that is only paused first gets an empty probe, which carries the commit. Our first two scenarios passed without the fix for those reasons. The third loses the probe.

**Test.** `a_deposed_leader_judges_later_entries_by_the_keys_that_its_own_last_one_opens`.
