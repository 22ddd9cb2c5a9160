# A death during a move left two copies of three in one site

**Found by** the authors of sites, who listed it as a known issue. A later review of the manual found that it contradicts two promises: that deaths cannot raise a site's share, and that a site's loss loses no write.

**How it showed.** A range moves a copy within site A, and its voter in B dies. The dead one left in the source's place. A then had a majority, and could acknowledge writes that no other site held.

**Cause.** The choice of the voter that leaves did not look at sites. Neither did the rules, when a range with too many copies gave up a dead one first.

**Fix.** A lost voter may leave instead only if the destination's site has room without it. Otherwise the move is given up, or undone if its new copy votes already, and the repair is ordered. Each voter checks that before it consents. Under version 6 of the rules, a range that shrinks repairs a site's only copy first.

**Cost.** The copy that was being made is thrown away, so that repair ends later. A range that shrinks waits if no node of the site can take the copy.

**Tests.** `a_voter_that_dies_during_a_move_in_another_site_leaves_no_site_with_two_copies` and `a_range_that_shrinks_repairs_a_sites_only_copy_first`.
