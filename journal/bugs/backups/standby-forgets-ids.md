# A standby's `ONCE` ids expired while it waited to be promoted

**Found by** the independent test of the operators' tools.

**How it showed.** With `keep_once` at 10 s, the first cluster was lost and the standby promoted 35 s later. A payment that was sent again applied twice, in 3 runs of 3.

**Cause.** A standby must let ids expire, or it would grow for ever. It aged them by its own running time, which goes on while the feed stands still and no client can repeat anything.

**Fix.** A leader holds expiry back by as much as its range is behind the feed. A standby also marks the dates that it gives. The quick end of old ids passes over those, and once the keys are open each id begins a whole new period. Entries of earlier releases keep their meaning.

**Not chosen.** Dating ids by the feed alone would end them all if a feeder's date jumped ahead. Now a wrong date at worst gives the old expiry, or none while `standby-behind` shows.

**Cost.** A standby's ids take a few bytes more, and each is written once more after the promotion.

**Left,** by reading. If the first cluster is down for longer than `keep_once` and then returns, the standby ends the ids from before that, which the first cluster keeps a while longer.

**Tests.** `a_standbys_id_outlasts_the_wait_for_its_promotion_by_a_whole_period`, `a_standbys_id_expires_while_the_feed_goes_on`, and the script `late-promotion-forgets-ids`.
