# An honest coordinator signed too large a batch, and never balanced

**Found by** the independent test of the control plane, on real processes, in plain use.

**How it showed.** With 9,000 ranges and a budget of 6,000 balance moves a minute, a new node got no copy. The coordinator was accused of `malformed` every 2 s.

**Cause.** The balancer stopped only at the budget, or after 8,192 ranges. A batch holds 4,096 commands.

**Fix.** It stops at the same size of batch as repairs do. The rest of the budget goes into the next second's batch.

**Test.** `a_large_budget_for_balance_is_spent_in_batches_that_the_log_takes`. **Cost:** none.
