# Many additions stopped a standby's follower

**Found by** the independent test of the operators' tools.

**How it showed.** After `ADD`s to 24,000 new keys of 4 KB, `standby follow` exited with "no room to note more closed keys".

**Cause.** Each batch of deltas cuts a span. The follower kept the pieces, and later gave each a stage of its own. It joined spans only after the first cluster's restores, which the earlier fix had taken for the only cause.

**Fix.** It joins them after any beat that has left it with more spans.

**Test.** The script `many-additions-wedge-standby`.

**Cost.** Such a beat is followed by a step in every range. So is one that meets a split.
