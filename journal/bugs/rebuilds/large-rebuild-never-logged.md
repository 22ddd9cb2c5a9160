# At full size, a rebuild retired the nodes and was never logged

**Found by** the independent test of many ranges.

**How it showed.** With 180,000 ranges, each approver that proposed it was busy for over 20 s. With 270,000 it did not fit a block.

**Cause.** All ranges were in one entry, and each moved the whole array of routes twice.

**Fix.** `draft rebuild` makes an entry for each 10,000 ranges. It never divides ranges that share an old copy or may be merging. A removed route leaves its place open for its successor.

**What failed.** Entries of 2,000 alone were not enough: `submit` still ran out of its minute.

**Test.** `a_large_rebuild_takes_several_entries_that_divide_no_old_copy`, and the scripts `rebuild-at-full-size-is-never-logged` and `rebuild-outgrows-a-block`.

**Cost.** A large rebuild is no longer one step. `submit` goes on where it was stopped.

**Checked.** Each script held in its one run on release programs, in 67 s and 111 s, on a busy machine. They show that the rebuild is logged, and do not wait for its ranges to serve. An earlier try failed in their set-up, at a load of 157.
