# A voter that was cut from a leaving one stayed in the move

**Found by** the simulator: `proofs` seed 21, once other changes had made it drift.

**How it showed.** One link was cut, between the voter that a move removed and another. That other was then elected, and the range served nothing for 12 s, until the run ended. In a scenario the move did not even end.

**Cause.** Only one end of a cut may go on without the other, and here that was the leaving voter. The other end needed its word for each entry, the very step that removed it included. A copy may also apply what two other voters have passed, but tried that only if it was behind, joining or leaving itself.

**Fix.** It also does so while a move has both its ends as voters, and one that it may not do without is silent.

**Test.** `a_voter_that_is_cut_from_one_that_leaves_applies_the_moves_last_step`, which failed before, and the seed.

**Cost.** None that we know of. Of two voters that have passed an entry, one is honest.
