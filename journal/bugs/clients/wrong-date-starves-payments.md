# A wrong date starved payments or listings

**Found by** the independent test of time.

**How it showed.** A router whose date had once been an hour ahead failed half its payments. One that was a minute behind made the others fail. A node that was 5 s ahead failed every `RANGE` of busy keys.

**Cause.** Locks go to the oldest. A transaction was aged by its router's date, which never went back, and a listing by its node's.

**Fix.** While it has transactions, a router asks one range's voters for their dates each second, and goes by the middle of three if that is over 250 ms from its own. Ages follow a date that goes back. A listing is aged just after the youngest transaction that its node has lately seen, so the node's date plays no part.

**Not chosen.** Queues in order of arrival need no date. But two nodes could then order a pair of transactions differently, and deadlocks would end only at a timeout.

**Tests.** `a_date_that_was_once_ahead_makes_no_later_command_younger`, `two_nodes_outvote_a_routers_date_but_neither_one_node_nor_a_late_answer_does` and `no_later_lock_passes_a_listing_whatever_its_nodes_date`. The scripts are `wrong-date-starves-payments` and `fast-node-date-starves-listings`.

**Cost.** Two new messages, about six a second for each thread.
