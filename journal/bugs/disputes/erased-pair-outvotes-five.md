# Two wrong copies outvoted three sound ones

**Found by** the independent test of the core (`erased-pair-outvotes-five`).

**How it showed.** With five copies, [one bug](../disks/full-empty-copy-erases-neighbour.md) emptied two in the same way. The three sound ones then gave up their data, and `GET` gave nil for acknowledged keys.

**Cause.** The first pair of equal, checked manifests counted as proof, whatever the others said. Two checked copies are meant to share no fault, but a bug in the program is one that they do share.

**Fix.** Of the manifests at hand, the largest group counts, and a tie proves nothing.

**Test.** `a_pair_does_not_outvote_as_many_or_more`.

**Cost.** None. A copy still does not wait for the rest once two agree, so two copies with one fault can prevail by answering first. That is the known case of two nodes of one range.
