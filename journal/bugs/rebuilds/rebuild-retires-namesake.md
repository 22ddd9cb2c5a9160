# A rebuild retired a lost node's healthy successor

**Found by** the independent test of [the fix for reused names](reused-name-stops-rebuild.md) (`rebuild-retires-namesake`).

**How it showed.** Two racks were lost, and replaced under their old names. `draft rebuild` with those names retired four of the six successors. They were empty, so no data was lost.

**Cause.** A name stood for a retired node only while that still held copies. We had assumed that every lost node does.

**Fix.** It stands for the successor only if that is dead too, or has copies and does not run, whatever the retired one holds.

**What failed.** At first only a dead successor counted. The independent test of that lost one under a hold, and the rebuild left it out without a word (`rebuild-skips-named-successor`). The draft now says to wait for its death.

**Test.** `a_lost_node_can_be_named_although_a_successor_has_its_name`, with a node that holds nothing, was seen to fail when only retired nodes with copies count. `a_named_successor_that_has_copies_is_lost_as_soon_as_it_does_not_run` was seen to fail when only a dead successor does. Both scripts test it too.

**Cost.** The draft asks the approvers who runs.
