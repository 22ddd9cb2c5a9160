# Drops of refused snapshots kept new commands from asking any range

**Found by** the independent test of the operator's tools. [The fix that goes on dropping](refused-snapshot-stays.md) caused it.

**How it showed.** With some 80 of 400 ranges down and a few `SNAPSHOT CREATE`s refused, `SNAPSHOT LIST` said that 400 had not answered.

**Cause.** Each refused command kept asking all silent ranges at once. Those requests wait for seconds, and filled the driver's window.

**Fix.** After its answer a command asks sixteen of them at a time, in turn, and doubles that while all reply.

**Test.** `a_round_that_lingers_asks_few_ranges_in_turn_until_they_reply`, and the script `lingering-drops-fill-window`. Both were seen to fail without the fix.

**Cost.** While some ranges stay down, those that have come back drop the snapshot later.

**Left.** The first round of drops [was mended later](first-drops-fill-window.md). The drops still count as failing requests in `health` while a range is down.
