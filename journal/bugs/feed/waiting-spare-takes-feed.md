# A spare on a current mirror took the feed during a pause

**Found by** the independent check of [the fix for mirrors](mirrors-pass-for-the-archive.md).

**How it showed.** The real feeder was paused for 5 s. The spare went on in the mirror, and the real archive could go on only with a gap.

**Cause.** An archive was known only by its beats, which a current copy has too.

**Fix.** An archive [notes the places](../../decisions/one-archive.md) in which it is written, and a feeder refuses it in any other.

**Tests.** `a_current_copy_of_the_archive_goes_on_only_on_operators_word`, `an_archive_that_is_renamed_is_the_same_and_a_copy_is_not`, and the script `waiting-spare-on-mirror-takes-feed`, which failed before.

**Cost.** After the archive's loss, a spare needs `--give-up-through` even on a whole mirror. So it does on a mount whose inode numbers change.
