# After an outage of two approvers, a slow date halted the log for as long again

**Found by** the independent test of the control plane, on real processes.

**How it showed.** Two approvers were down for 75 s, and returned with dates an hour behind. No block came in 40 s, and a lost node was not declared dead.

**Cause.** A voter wants a block's time to make up for a quarter of its own wait, so that a liar cannot freeze the log's time. The two that had stayed wanted a quarter of the outage. The two that had restarted knew only of their own few seconds, and accepted no more than those.

**Fix.** From the fifth round of a height on, a block need not make up for the wait. One liar cannot bring a height that far, since three honest approvers decide it sooner.

**Test.** `the_log_goes_on_when_two_approvers_return_from_an_outage_with_dates_that_are_behind`.

**Cost.** The log's time stays behind until the dates are corrected, so budgets refill more slowly.
