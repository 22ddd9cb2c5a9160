# After years of maintenance holds, no map could be opened again

**Found by** the independent test at the full size, on real processes, in plain use.

**How it showed.** With 450 nodes, the 121st hold of all of them failed. `draft` and `can-stop` got no map, restarted routers and coordinators stayed at block 0, and every approver was accused of `uncertified-chain`. Rack by rack, that is about 47 rounds of maintenance.

**Cause.** A checkpoint holds every amendment as its changed members, and that list was decoded within a fixed 8 MiB. The messages that announce an epoch and that answer `charter --fetch` carried the same whole list, under fixed limits too.

**Fix.** A checkpoint's charters may take memory in proportion to its size, as its map does. The two messages carry only the charters that their receiver lacks, a page at a time (`Lineage::page_after`).

**Test.** `years_of_holds_leave_a_checkpoint_that_opens_and_charters_that_can_be_sent`.

**Cost.** None. A cluster that had passed the bound opens its maps again.

**What is left.** The list still grows. A checkpoint may take 128 MiB, which is about 1,400 such rounds. The charter file keeps each charter whole, which is 35 KB an amendment at that size.
`known_issue_a_checkpoint_stays_within_its_limit_however_often_nodes_are_held` measures what one hold adds, and multiplies it. A node may send only 32 MiB, so a router that starts without approvers meets its bound in a quarter of that time.
