# A value that was altered in the leader's cache made its key unreadable

**Found by** the independent test of the operator's tools (`cached-row-altered`).

**How it showed.** A cached value was changed in the leader's memory. Every `GET` of it got `TRYAGAIN` until that node restarted, with all three copies up.

**Cause.** Commands read the row cache, and comparisons read the tables. The tables were sound, so no copy was found wrong.

**Fix.** A copy drops its range's cached rows when it gets another result than its leader, and when it begins a comparison that has a cause. If the fault was in the cache, it is gone. Otherwise the comparison finds it.

**What we did not do.** Dropping them at every comparison would be simpler, but a small range is compared every few seconds with no cause.

**Test.** The script. The store's model test now drops cached rows at random too.

**Cost.** A range's reads go to the disk for a while after its answers have differed. Operators get `answers-differ`, but no node is named, since no stored row was wrong.
