# A standby's `ONCE` ids expired while it waited to be promoted

**Found by** the independent test of the operators' tools.

**How it showed.** With `keep_once` at 10 s, the first cluster was lost and the standby promoted 35 s later. A payment that was sent again applied twice, in 3 runs of 3.

**Cause.** A standby must let ids expire, or it would grow for ever. It aged them by its own running time, which goes on while the feed stands still and no client can repeat anything.

**Fix.** A leader holds expiry back by as much as its range is behind the feed. A standby also marks the dates that it gives. The quick end of old ids passes over those, and once the keys are open each id begins a whole new period. Entries of earlier releases keep their meaning.

**Not chosen.** Dating ids by the feed alone would end them all if a feeder's date jumped ahead. Now a wrong date at worst gives the old expiry, or none while `standby-behind` shows.

**Cost.** A standby's ids take a few bytes more, and each is written once more after the promotion.

**Still open.** If the first cluster is down for longer than `keep_once` and then returns, one new beat takes the lag to zero. The standby then ends the ids from before that, which the first cluster keeps a while longer. The independent test of this fix showed a double payment so, in 2 runs of 2. A fix needs a clock in the stage that counts only the time for which the feed ran, and none was tried. `known_issue_a_standbys_id_outlasts_an_outage_of_the_first_cluster_that_returns_briefly` is expected to fail.

**Tests.** `a_standbys_id_outlasts_the_wait_for_its_promotion_by_a_whole_period`, `a_standbys_id_expires_while_the_feed_goes_on`, and the script `late-promotion-forgets-ids`.
