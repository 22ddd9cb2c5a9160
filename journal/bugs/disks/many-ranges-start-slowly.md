# A start with 36,000 copies on a node took up to minutes

**Found by** the measurement of [what the fixes cost](../../measurements/cost-of-the-fixes.md): 24 s, against 14 s at `ef283585`.

**How it showed.** With 12,000 ranges on three nodes, both builds were ready in 2.5 s. With 36,000 on a crowded machine, `ef283585` took 40, 73 and 99 s, and the later build 78 s and over 120 s.
So both had a cliff, and the fixes only made each step of the fall dearer.

**Cause.** Both profiles were the same: the ticking of every copy that has no leader yet. A turn then takes tens of milliseconds and reads a bounded number of notes, so answers came after their questions
and elections had lapsed, and all were asked again. We did not find which fix made up the difference between the builds.

**Fix.** Timeouts already stretch when many nodes are silent, and copies are then ticked less often. They now do the same when more than 4,096 copies want the next tick: by a second at 36,000.

**Result.** Side by side on a machine with a load average over 100, one run each: 31 s and 12 CPU-seconds for each node, against 73 s and 33 for `ef283585`.

**Cost.** While that many copies are busy, the node also takes that much longer to find a peer silent. A node with fewer copies, such as the 1,200 of the full-size design, is not affected.
