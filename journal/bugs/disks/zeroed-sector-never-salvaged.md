# A sector of filters that came back as zeros was never salvaged

**Found by** the independent test of [the fix for zeroed sectors](healed-sector-hides-damage.md), which caused it.

**How it showed.** The node counted as having a bad sector for good, also after a restart, so `can-stop` refused every other node.

**Cause.** The store saw the checksum fail, but did not mark the table for salvage. Listings and comparisons read no filters, so nothing else did.

**Fix.** It marks the table, and the next start salvages it.

**Test.** `a_bad_sector_that_comes_back_with_other_contents_still_counts` now asks for the mark, and failed without the fix. The script of this name then held in three runs of three.

**Cost.** It takes that restart, unless a read meets the damage first.
