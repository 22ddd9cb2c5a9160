# One of five copies leaves a lost site

**Found by** the simulator's mode `sites`. **It is still open.** No answer is wrong, and the rules still give no site more than two of the five.

**Cause.** No rule says that a copy stays in a site that is down. With three copies that follows from R5, since each other site has its share. With five, one site has room for a second. R9 keeps the lost site's nodes from dying, but a stray's move needs no death, and a repair may rest on one from before the loss.

| Seed, at `22c00c73` | A stray's move was ordered |
|---|---|
| 130018479 | 1.8 s after the loss, for a range that had just merged |
| 130016591 | For the child of a split, just after that split |
| 130017458 | 13 s after the loss, with no liar. Why it became due is not traced |

**Options.** None is built. `Due::waits_for` could hold such a move while its site is down, since both the planner and the approvers' watch for neglect ask it. That binds only an honest coordinator, and the first two seeds have a lying one. A refusal in `check_move` binds both, but changes the rules that logs are replayed by. Nor does the map know of a loss within 2 s.

**Test.** `sites::known_issue_none_of_five_copies_leaves_a_lost_site_without_operators` among the rules' tests. It stages the repair, in sites of two nodes. With nine nodes in each site, the rules allowed no such move.
