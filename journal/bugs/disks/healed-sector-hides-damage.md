# A bad sector that came back as zeros stopped counting

**Found by** the independent test of [the fix for healed sectors](healed-sector-blocks-restarts.md), which caused it.

**How it showed.** A sector failed across a restart, and then read as zeros. `can-stop` allowed another node's stop, the first node met the damage, and the range had no majority until the other returned.

**Cause.** The store took every error but an I/O error for a table that can be read.

**Fix.** The table counts until all of it passes its checksums, or it has gone.

**Test.** `a_bad_sector_that_comes_back_with_other_contents_still_counts` failed before the fix. The script of this name then held in three runs of three.

**Cost.** The node's ranges are not whole until a read has met the damage or [the node is restarted](zeroed-sector-never-salvaged.md), and they have been refilled.
