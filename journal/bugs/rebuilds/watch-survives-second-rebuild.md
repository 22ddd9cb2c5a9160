# A `WATCH` outlasted a write after two empty rebuilds

**Found by** the independent review of the design, and shown on real processes by the test of the operator's tools.

**How it showed.** A client watched a key in a range that had been rebuilt empty. The range was rebuilt empty again, and another client set the key and watched it. The first client's `EXEC` then committed.

**Cause.** A watch's mark is the range's count of watches. A rebuild put that 2^32 beyond its sources' counts. With no source, every rebuild began at the same count, so an old mark looked new.

**Fix.** The count is also at least the new range's id times 2^32. Ids only grow, so it passes the counts of all earlier rebuilds, those of earlier releases too.

**Options.** A random count would not do, since a merge takes the higher of two. Putting the rebuild's name in the mark would change a stored format.

**Cost.** None. As before, it assumes that fewer than 2^32 watches are lost with a range.

**Tests.** `no_watch_outlasts_a_rebuild_however_many_were_empty_before`, which fails without the fix, and the script of this name.
