# Ids ended early after `keep_once` was cut

**Found by** the author of [the range's clock](../../decisions/the-ranges-clock.md), and shown on real processes by the independent test of operators' decisions.

**How it showed.** `keep_once` was cut from 64 minutes to 20 s. Fourteen payments that were sent again at ages of 12 to 19 s applied twice.

**Cause.** An id that is made just before a tick looks older by that whole tick, so ids are kept for one tick more. That allowance went by the new period, and the tick by the old.

**Fix.** A copy allows for the largest tick of any charter, until the small ticks that it has applied, in one version of the range, add up to a whole period. Every id from before them has then had its life,
and every later one has met only small ticks. This needs no stored state, and changes nothing in a cluster whose `keep_once` was never cut.

Always allowing for the largest tick would be simpler, but a cluster that was cut from 72 hours to a minute would keep its ids for over an hour, for good.

**Test.** `ids_from_just_before_a_large_tick_last_for_the_new_period_after_a_cut`, with and without a change of leader. The planted bug is `small-slack-after-cut`.

**Cost.** In a cluster whose `keep_once` was once longer, ids last up to a 64th of that longer for one period after each restart, split or move.
