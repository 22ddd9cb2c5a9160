# A standby's `ONCE` ids expired while it waited to be promoted

**Found by** the independent test of the operators' tools.

**How it showed.** With `keep_once` at 10 s, the first cluster was lost and the standby promoted 35 s later. A payment that was sent again applied twice, in 3 runs of 3.

**Cause.** A standby must let ids expire, or it would grow for ever. It aged them by its own running time, which goes on while the feed stands still and no client can repeat anything.

**Fix.** A leader holds expiry back by as much as its range is behind the feed. A standby also marks the dates that it gives. The quick end of old ids passes over those, and once the keys are open each id begins a whole new period. Entries of earlier releases keep their meaning.

**Not chosen.** Dating ids by the feed alone would end them all if a feeder's date jumped ahead. Now a wrong date at worst gives the old expiry, or none while `standby-behind` shows.

**Cost.** A standby's ids take a few bytes more, and each is written once more after the promotion.

**A second case.** If the first cluster was down for longer than `keep_once` and then returned, one new beat took the lag to zero. The standby then ended the ids from before that, which the first cluster keeps a while longer. The independent test of the first fix showed a double payment so, in 2 runs of 2.

**Its fix.** A standby's range ticks its clock only if it has got further in the feed since its last tick. A tick is at most a 64th of `keep_once`, so an outage of any length counts as one or two of those. The clock is the range's own, so this outlasts elections, and no message or stored byte changes.

| Not chosen | Why |
|---|---|
| A leader remembers when the feed stood still | A new leader would have to hold expiry for a whole period, and daily elections would stop it for good |
| The stage counts the time for which the feed ran | A new stored kind, and old outages would have to be forgotten again |

It costs nothing but space: where the feed advances less often than the clock would tick, ids last longer.

**Tests.** `a_standbys_id_outlasts_the_wait_for_its_promotion_by_a_whole_period`, `a_standbys_id_outlasts_outages_of_a_first_cluster_that_returns_briefly`, `a_standbys_id_expires_while_the_feed_goes_on`, and the script `late-promotion-forgets-ids`.
