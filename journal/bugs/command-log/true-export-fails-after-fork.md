# After a fork, `audit --verify` called a true export a violation

**Found by** the independent attempt on the fixes of charters, on real processes.

**How it showed.** Each side of a fork had a charter 1, and the operators' file had the one that the epoch discarded. An export of the kept branch from before the epoch verified until two operators were replaced, and failed from then on.

**Cause.** A charter file only ever gained newer charters, so it kept the discarded one for good. The export's own charter 1 then passed only while today's operators were among its signers.

**Fix.** Once approvers have taken an epoch, `submit` writes the file with the charters that lead to it on the kept branch.

**Test.** `an_epoch_settles_a_fork_on_the_branch_that_operators_choose` now submits with the discarded side's file, and reads it afterwards.

**Cost.** None.

**What is left.** `charter --fetch` does not correct another copy of the file. Copy the one that `submit` wrote, as it says to.
