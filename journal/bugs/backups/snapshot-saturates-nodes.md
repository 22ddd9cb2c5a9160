# An open snapshot saturated nodes with many ranges

**Found by** the independent test of size.

**How it showed.** With 36,000 ranges on three idle nodes, one `SNAPSHOT CREATE` took each node from 0.08 to a whole core, and up to a third of requests failed for as long as it was open.

**Cause.** While a snapshot was open a tick counted for at most 4 s, so every range had to tick every 2 s, with two signatures and no pacing.

**Fix.** Only the first tick after a snapshot is opened or renewed needs that bound, since only that one can hold time from before. Later ones are *leaps*, of any usual size. So ranges can take turns, at the fixed rate at which
their ids are looked at, and more ranges mean larger ticks and not more. Pacing alone would have made a snapshot of an hour last for days.

The leader judges whether a leap is safe. A liar could so end a snapshot early, which it can already do by saying that its disk is full. Having followers judge it would take a read of the store when a tick is applied.

**Test.** `a_snapshot_ends_on_time_although_its_range_seldom_has_a_turn_to_tick` is of the leaps. `many_ranges_take_turns_to_tick_while_a_snapshot_is_open` and the script are of the pacing.

**Cost.** A new kind of entry. A snapshot ends up to two rounds of turns late: about 16 s with 400 ranges led by a node, and 8 minutes with 12,000. With `keep_once` under 64 minutes, ticks are too small for this, and are not paced.
