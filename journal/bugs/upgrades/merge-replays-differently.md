# A merge that an earlier release had logged gave another list of snapshots

**Found by** a reader of [the fix for merges during a backup](../backups/merge-during-backup-drops-ids.md), as a lead. It was confirmed in the node's scenarios, and not on real processes.

**How it showed.** Under version 3 of the rules, a merge gave a backup's snapshot the upper range's moment, where `ef283585` gives it the lower one's. The command log is not concerned, since the list is a row of the range.
But a copy that applies such a merge after the upgrade would differ in that row from fellows that applied it before. That takes a backup, two ranges whose clocks have run differently, and a stop just after the merge.

**Cause.** The fix changed what a logged step does, whatever the rules of its order.

**Fix.** The earlier moment is taken only if the order was given under version 4. That alone would bring the loss of ids back until `draft upgrade`, so under earlier rules a leader takes no step of a merge while a backup's snapshot is open.

**Tests.** `a_merge_under_earlier_rules_gives_the_list_that_it_gave_in_earlier_releases` for the row, and `a_merge_keeps_a_backups_earlier_moment_and_under_earlier_rules_waits_for_its_end` in the node's scenarios.

**Cost.** Until `draft upgrade`, merges wait for backups.
