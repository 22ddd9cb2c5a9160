# A voter that had missed a step of a move stopped every rebuild

**Found by** the independent test of operators' tools, in four random runs and then staged (`rebuild-waits-for-stale-voter`).

**How it showed.** `draft rebuild` stopped at the slip `alive` for good, and advised waiting for the map. The range was lost.

**Cause.** The stale copy was ahead of the map, and most of the voters that it knew were alive. Another copy had a later version, without a majority.

**Fix.** Only the latest version of each range counts.

**Test.** `a_copy_that_another_has_outdated_does_not_show_that_its_range_lives`.

**Cost.** A node that lies about its version can hide this slip.
