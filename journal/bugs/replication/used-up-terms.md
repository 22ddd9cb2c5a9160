# A lying node could stop a range for good by using up its terms

**Found by** an earlier review of lying nodes, and listed in the threat model. It has not been shown on real processes.

**Cause.** A copy took any higher term from a member. After the highest there can be no election, even once the liar is revoked.

**Fix.** A copy ignores a note whose term is more than 64 above its own, unless it is within a bound that the command log's time raises by a million each millisecond. A bound on the step alone would not do:
a liar could walk one copy up in many steps, and the others could never follow.

**Test.** `a_lying_voter_cannot_use_up_the_terms`, among the node's scenarios.

**Cost.** None for honest members. A range whose terms a liar has raised to the bound leaves out a copy whose map is older, until that has caught up.

**Wrong guess.** A map that has no block yet has the time 0, which would have kept an emptied node from following any range past its 64th term. So the bound has a floor.
