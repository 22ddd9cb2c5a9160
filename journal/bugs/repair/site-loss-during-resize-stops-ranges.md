# A site's loss during a change of copies stopped ranges

**Found by** the independent test of the operators' tools, on real processes.

**How it showed.** With three sites, 5 to 7 of 18 ranges stopped when a site was lost on the way from three copies to five. Draining the site did not help.

**Cause.** A range rested at four equal voters, two of them in one site. Three racks had the same flaw, and so had the way back.

**Fix.** One order takes the range all the way, and the two copies that come or go are [minors](../../decisions/minors.md) meanwhile. That page has the cost, and what else was tried.

**Tests.** `a_range_outlasts_any_site_at_every_step_between_three_copies_and_five` loses each site at each of the eight steps. `no_range_rests_at_four_voters_where_two_would_stand_together` covers the rules, and the script of this name real processes. The script used to accept a slip as a fix, and no longer does.
