# After two lost disks, no vouch brings back a range whose last copy has missed a split

**Found by** the independent test of changes of members, on real processes. **It is open.**

**How it shows.** One voter is down during a split, and the other two disks are emptied. Both halves stay stopped, whatever operators vouch for. The third copy keeps its data.

**Cause,** by reading. The only image is of a version before the map's, and no copy takes such a one. A young range used to replay its log instead, with no vouch, which was [the worse bug](two-lost-disks-serve-laggard.md).

**Why it is open.** A range that went on from that image would be behind its own map for good, so no order could move or repair it. The map must change too, and that is what a rebuild does. The alert and the manual now say so, which is no fix: a rebuild needs the emptied nodes retired.

**Tests.** `known_issue_a_vouch_brings_back_a_range_whose_last_copy_has_missed_a_split` and the script of this name are expected to fail. `a_rebuild_does` shows the way around.
