# A follower gave no disclaimer for a write that it was about to forget

**Found by** `tests/bugs/past-wrong-date-fails-writes.py`, which CI does not run. In a healthy range with over 256 sessions, 0.4 to 0.8% of writes got `UNKNOWN`, in three runs of three. `5afc9e75` had none in two. No answer was wrong.

**Cause.** A router [renumbers a forgotten write](renumbered-write.md) only if a follower disclaims it. The follower judged by the entries that it knew to be committed, and its leader may have applied more. So it had not yet forgotten the write, and said nothing. The release's router then asked the followers itself, which hid this. We had removed that second question.

**Fix.** A follower that has not forgotten the write first applies the entries before the question. It already did so for [a renumbered write](../replication/renumbered-write-skipped.md), a few lines below, and we had mended only that one.

**Tests.** `a_disclaimer_waits_for_the_entry_that_forgets_its_write`, and the planted bug `disclaim-by-own-commit`. The script held in three runs, and in one with `MANY=1`.
