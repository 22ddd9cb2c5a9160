# Going from five copies to three put two of them in one rack

**Found by** the independent test of changes of members, which attacked [minors](../../decisions/minors.md).

**How it showed.** With three racks and no sites, 21 of 36 ranges ended with two voters in one rack, until a later move. That rack's loss stopped 5 to 11.

**Cause.** The rule for which copy may go counted only sites, so the fullest node left even if it was its rack's only copy. That is older than minors. But their test for racks asked only whether the range depended on a site, which cannot be so without sites.

**Fix.** Under version 6 of the rules, the copy must be in a site that has the most, and then in such a rack.

**Cost.** None.

**Test.** `no_legal_way_from_five_copies_to_three_gives_up_a_racks_only_copy`, and the script of this name.
