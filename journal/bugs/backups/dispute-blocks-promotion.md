# Any disputed row kept a standby from following or being promoted

**Found by** the developers, who listed it as a known issue.

**Cause.** Every step of a restore counted as depending on every row of its range, even one that only changes a stage.

**Fix.** A change of stage depends on no row, and a replay only on those that it writes. The row stays disputed in the promoted cluster.

**Left.** A beat that changes the row needs a settlement first, as any write does. An addition would give the copies different sums.

**Test.** `a_standbys_step_depends_only_on_the_rows_that_it_changes`.

**Cost.** A promoted cluster can begin with a row in dispute, which operators must then settle. Its speed was not measured.
