# A wrong date at an approver's start prolonged a maintenance hold, or ended it

**Found by** the independent test of the control plane, on real processes. The second script is `hold-cut-short-by-restart`.

**How it showed.** Two approvers started with a date a day behind, for 2 s. A node whose hold had long run out was then never declared dead. With dates that were ahead, restarts had a node declared dead under its hold.

**Cause.** An approver turns a hold's end into a deadline on its steady clock when it first sees the hold. It forgot that at each start, and worked it out again from the date, which is least reliable just then.

**Fix.** It saves what is left of each running hold, about once a second, and goes on from that. For a hold that it finds at its start with no such record, it goes by the later of its date and the log's time.

**Tests.** `a_hold_outlasts_restarts_with_dates_that_are_ahead` and `a_hold_that_is_over_stays_so_after_restarts_with_dates_that_are_behind`.

**Cost.** One small file. A hold does not run down while an approver is stopped, so after an outage of two or more it lasts longer by that time. `draft hold --for 0s` ends it.

**Wrong guess.** Going by the log's time for every hold fails once wrong dates have pushed that time ahead for good.
