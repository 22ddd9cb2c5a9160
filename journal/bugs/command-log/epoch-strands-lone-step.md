# After an epoch, a range waited for `draft vouch` with every voter up

**Found by** the independent test of the fixes to the nodes.

**How it showed.** A repair began on blocks that an epoch then discarded, and the nodes were killed at its first step. Two voters then said that they could not check an entry which only the third held. `draft vouch` ended the wait, and the data was right.
It showed in 4 of 15 attempts. A scenario of the nodes shows it every time.

**Cause.** The lone entry was the first step of the void order, which [only two holders](../replication/unchecked-entries.md) made acceptable. The other two had restarted with no proof, so they could not go on without its holder either. The leeway that such a copy has covered only routers' keys.

**Fix.** Such a copy also takes that step, for the hour in which copies take any other step of the discarded branch. It must still bear a majority's consents by today's keys, and an honest voter gives none once its map has dropped the order.

**Tests.** `a_range_needs_no_operator_after_a_power_cut_at_the_first_step_of_an_order_that_an_epoch_discards`, and the script `epoch-strands-lone-step`, which seldom showed it.

**Cost.** A lying leader that has gathered those consents before an epoch can log the step up to an hour after it, if its followers restart with no proof. It could have logged it at once.

**What is left.** A range that returns over an hour after the epoch still waits for `draft vouch` (`known_issue_a_range_with_such_a_step_needs_no_operator_if_it_returns_over_an_hour_after_the_epoch`). With no limit, a liar could keep the step for any later power cut.
