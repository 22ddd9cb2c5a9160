# Dropped writes went unreported once their range had merged

**Found by** the independent test of the core, on real processes.

**How it showed.** Operators vouched for a disk that had lost a write, which only a dark machine still held. That machine's copy was replaced, and the range merged into its neighbour.
When the machine returned there was no alert, `kept` listed nothing, and the write's only copy was deleted.

**Cause.** A copy learns which of its entries were dropped from its range's *history*: where each term began, and which terms are in doubt. A merge threw the upper range's history away,
and a node dropped its copy of a merged range without asking anyone.

**Fix.** A range that absorbs one with a doubt keeps that one's history in its summary, through later merges, splits, moves and images. A copy of a merged range that never saw the freeze stays until a voter of the range
that now has its first key has answered, or until an image of that range comes. It then keeps and reports its writes as any removed copy does.

**Test.** `proofs::writes_that_a_range_went_on_without_are_reported_and_kept_after_it_has_merged_and_split_again`, among the node's scenarios. The planted bug is `drop-merged-unasked`.

**Cost.** A copy is saved in a new form, and the old one opens with no such histories. A range remembers 64 of them. Merges that earlier releases made have none.
`known_issue_a_dropped_write_is_reported_however_many_merges_its_copy_was_away` shows the bound.

**Not chosen.** Refusing to merge a range with a doubt would last for good, since doubts never lapse. Keeping a merged copy's whole tail without asking would list writes that the range does have, and operators are told to apply those again.
