# After two lost disks, no vouch brings back a range whose last copy has missed a split

**Found by** the independent test of changes of members, on real processes. **It is open.**

**How it shows.** One voter is down during a split, and the other two disks are emptied. Both halves stay stopped, whatever operators vouch for. The third copy keeps its data.

**Cause,** by reading. The only image is of a version before the map's, and no copy takes such a one. A young range used to replay its log instead, with no vouch, which was [the worse bug](two-lost-disks-serve-laggard.md).

**Why it is open.** A range that went on from that image would be behind its own map for good, so no order could move or repair it. The map must change too, and that is what a rebuild does. That is the way around, and it needs the two nodes retired.

**A worse case, which is fixed.** With two old disks in place of empty ones, a vouch did let the range go on. It served both halves, while the map's child stayed empty and its order open. So no such vouch is offered unless some copy with data has the map's version.

**Tests.** `known_issue_a_vouch_brings_back_a_range_whose_last_copy_has_missed_a_split` and the script of this name are expected to fail. `such_a_range_does_not_go_on_behind_its_map_and_a_rebuild_brings_it_back` shows the rest.

**Cost.** With two old disks, the range now stays stopped until a rebuild, where a vouch used to bring it back behind its map. The open case has no fix to cost anything.
