# After an epoch, a merge took the keys of a range that the map had forgotten

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** A range split twice on blocks that an epoch discarded, and the first child moved away. After the epoch, reads of that child's keys gave the values from before its move.

**Cause.** The map adopted only the last receipt, so it gave the second child every key above, the first child's too. That child then merged back. The order to absorb carries the end key that the map has, and no copy compared it with the frozen partner's. So the lower range served the forgotten range's keys from rows that were waiting to be deleted.

**Fix.** A copy consents to absorb only if its partner begins where it ends itself, and ends where the order says (`merge/steps.rs`). Comparing only the end would still swallow a forgotten range that lies between the two. The check is at consent, because old logs replay `step::advance`.
And the map no longer lists a range with keys that it never had: see [the catching up](epoch-forgets-split-ranges.md).

**Test.** `under_the_third_rules_nodes_keep_a_forgotten_range_whose_id_is_given_out_again` in the node's scenarios, which runs under the old rules so that only the guard stands in the way. The planted bug is `absorb-by-the-map`.

**Cost.** None. A refused merge is given up, and the upper range thaws.
