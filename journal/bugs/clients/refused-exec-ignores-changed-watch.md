# An `EXEC` that was answered in part ignored its changed watch

**Found by** the independent test of [the fix for repeats](repeat-beside-other-writes-refused.md), which caused it.

**How it showed.** A repeat and a new write in a full tag got the first reply and `TAGFULL`, though a watched key had changed. Nothing was written.

**Cause.** The watches were read only if every write was a known repeat.

**Fix.** They are read before an answer in part too. That costs one more read.

**Test.** `a_changed_watch_aborts_a_repeat_that_a_full_home_has_refused_for_its_other_writes`. The script has this file's name.
