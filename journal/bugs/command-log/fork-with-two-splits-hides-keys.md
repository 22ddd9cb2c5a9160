# After a fork with two splits, a range's keys were not served

**Found by** the independent test of the control plane, in about half of its clusters.

**How it showed.** One range split on the discarded branch. The kept branch ordered another to split, with the same id for the child. One node was in both. The second child's keys then failed until that node stopped.

**Cause.** That node refused its consent, since it had a copy of that id. But it led the second range, and the other two consents were enough, so it made the split all the same. It could not hold the child. The child's voters took it for their leader, and it answered their pings, so they elected no one.

**Fix.** A leader gives up a split whose child it cannot hold. The id is then free for the first child, which the map can adopt.

**Left.** The script still fails, by a second cause. If the shared node only follows, the split is made, and [one range is not repaired](fork-gives-one-id-twice.md). If it takes the lead between the split's entry and its commit, the child should wait as before. That is read in the code, and not staged.

**Test.** `a_leader_gives_up_a_split_whose_childs_id_another_of_its_copies_has`, and the script of this name.
