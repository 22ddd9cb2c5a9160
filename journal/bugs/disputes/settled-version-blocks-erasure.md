# A node that missed a settlement kept its version for good

**Found by** the independent attempt to break the fixes of disputes, on real processes. A node with a version was repaired around, and was down when operators settled.
When it was later drained and retired it erased nothing, since it still held what it took for a version.

**Cause.** It was new with [the marks](disputed-version-lost-in-split.md). A node with no copy applies no settlement, so `submit` brought it one, once. I had known
that a node which was down would keep one row, and had thought that harmless. Then the guard on erasure came to rest on the same marks.

**Fix.** Such a node asks the range that has the row, once a second, and lets go when all its voters say that the dispute is over (`strays.rs`). A voter says so
only if it has recovered, is whole, and has no entry about disputes left to apply. `submit` no longer has a part in it. A majority was enough at first, until a reader saw that a liar and a laggard make one.

**Tests.** `versions::a_node_that_was_repaired_around_keeps_its_version_until_the_settlement`, in which the node may now sleep through the settlement, and the script
`settled-version-blocks-erasure`.

**Cost.** Two new messages, which are sent only while a version has no copy.
