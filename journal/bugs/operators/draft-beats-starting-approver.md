# `draft` gave up on approvers that were starting

**Found by** `an_epoch_settles_a_fork_on_the_branch_that_operators_choose`, which failed once on a busy machine.

**How it showed.** A script started two approvers, and drafted at once. The draft failed with "only one approver answered", within a fraction of a second.

**Cause.** It has [needed two](unconfirmed-charter.md) since it stopped taking one's word, but took a port that was not yet open for a final answer.

**Fix.** It asks again for the 4 s that a slow approver gets. So do `disputes`, `kept`, `charter --fetch` and a settlement's `submit`.

**Test.** `a_command_waits_for_a_second_approver_that_is_starting`.

**Cost.** With three approvers down, those commands fail 4 s later.
