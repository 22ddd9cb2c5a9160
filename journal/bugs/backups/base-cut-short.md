# An incremental backup built on a base whose parts were cut short

**Found by** the independent test of backups.

**How it showed.** A base's parts were cut to 0 bytes, as a copy to a full disk leaves them. `backup create --base` exited with 0, and nothing could restore the result. Only `verify` said so.

**Cause.** `first_missing` compared the listing's names with the manifest's, although both have lengths.

**Fix.** It compares the lengths, for the base's chain and for the new backup's own objects. A part that is altered at the same length is still found only by `verify`, since finding it takes a read of the whole chain.

**Test.** `exactness::nothing_builds_on_a_base_with_a_part_that_was_cut_short` failed before the fix. The finder's case was then refused in three runs of three.

**Cost.** None: it makes the same requests.
