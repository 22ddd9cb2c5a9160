# A loss went unreported after 64 merges

**Found by** reading, and kept as an expected failure.

**How it showed.** Operators vouched for an old disk, and a range went on without a write that only an absent copy had. The range then merged, with over 64 others that had such doubts. When the copy returned, it was deleted with no report.

**Cause.** A range remembers the histories of the last 64 ranges with doubts that it has absorbed. For any other it answered "no doubts", which was also the answer for one that it had forgotten.

**Fix.** Once the list is full, the answer for an unlisted range doubts every term and traces none. The copy then keeps its entries and reports that they may be lost, as it does after 32 terms.

**Cost.** Such a range raises that report for every copy that has missed one of its merges, whether or not anything was lost. It takes 64 vouched ranges in one lineage to get there.

**And then.** Those false reports are gone under rules version 6. A range keeps the ids of the older ones, for up to 16,384, so it can tell them from a range that had no doubts (`range/absorbed.rs`). A list that earlier rules may have cut still doubts every range. `a_range_without_doubts_is_not_doubted_for_those_that_were_absorbed_beside_it` shows both.

**Test.** `a_dropped_write_is_reported_however_many_merges_its_copy_was_away`.
