# A rebuild from an empty survivor never served

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** Two nodes were down, and the third came back with a new disk. The draft gave no hint of that. The two nodes with the data were retired, the keys gave `TRYAGAIN` for good, and a second
rebuild was refused.

**Cause.** The draft asked no node, and a survivor with no source made no range. An empty disk even has a "whole" copy of each range of the genesis, with no entry.

**Fix.** A copy with no entry counts as nothing, and `draft` and `submit` stop. With `--allow empty` the survivor begins the range empty, so that a backup can be restored into it.

That must not happen by mistake when a survivor loses its copy *after* the rebuild, while the map still names it. So the survivor saves a row with each range that it makes, and never makes one twice. A new disk has
no such row. It [asks the other voters first](wiped-survivor-rebuilds-again.md).

**Tests.** The scenario `a_range_whose_survivor_has_nothing_serves_again_empty` failed before. `a_survivor_that_loses_its_disk_afterwards_…` guards the new path.

**Cost.** None beyond [the questions to nodes](rebuild-ignores-new-voter.md).
