# A coordinator that ordered repairs as fast as it could was dismissed

**Found by** the trials with 450 nodes on one machine.

**How it showed.** Ordering a rack's repairs took over 12 s. Honest coordinators lost their turns one after another, and `coordinator-idle` named each.

**Cause.** The limit counted the time that the log took over each batch against the coordinator, which has one batch under way and can only wait.

**Fix.** Each approver measures how long a batch waited with it, from when it was next in turn. The coordinator is excused twice that, in proportion to how full the batch was: once for the log, and once to replay the block and plan the next.
So the allowance grows with the machines' slowness, and a coordinator that dawdles beside a quick log earns next to nothing.

**Test.** `a_coordinator_that_orders_repairs_as_fast_as_it_can_is_not_dismissed`. The tests of dawdling coordinators beside it are unchanged. The trial with 450 nodes was not repeated.

**Cost.** Beside a slow log, a hostile coordinator that sends full batches can take about twice as long as an honest one. One batch earns 4 s at most.
