# One of five copies leaves a lost site

**Found by** the simulator's mode `sites`. No answer was wrong, and the rules gave no site more than two of the five.

**Cause.** No rule says that a copy stays in a site that is down. With three copies that follows from R5, since each other site has its share. With five, one site has room for a second. R9 keeps the lost site's nodes from dying, but a stray's move needs no death, and a repair may rest on one from before the loss.

| Seed, at `22c00c73` | A stray's move was ordered |
|---|---|
| 130018479 | 1.8 s after the loss, for a range that had just merged |
| 130016591 | For the child of a split, just after that split |
| 130017458 | 13 s after the loss, with no liar. Why it became due is not traced |

**Fix.** Under version 6 of the rules, no move takes a copy to another site while a node of its own is refused its death because the site is down. A drain or a waiver lifts that. Such a move is not due either, and coordinators and approvers go through all ranges again when a site goes down or returns. The refusal proves no guilt, since testimony can overtake a batch.

We did not put it in `Due::waits_for`, which binds only an honest coordinator. The first two seeds have a lying one.

**Left.** The map knows of a loss only once approvers testify, after `dead_after`. A move that is ordered before then stands, since no rule can know better. So the first seed's form can still occur.

**Cost.** A copy that died before its site was lost now waits with the others.

**Test.** `none_of_five_copies_leaves_a_lost_site_without_operators` among the rules' tests, which was expected to fail before.
