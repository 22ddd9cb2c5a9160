# Snapshots that were repeated in an outage blamed sound ranges

**Found by** the independent test of [the fix for lingering drops](lingering-drops-fill-window.md).

**How it showed.** Half of 400 ranges were down, and a client repeated `SNAPSHOT CREATE` at once on `TRYAGAIN`. Later refusals blamed up to all 400.

**Cause.** Earlier commands' requests to ranges that were down kept their places in the driver's window for seconds, and their unsent ones stood first in its queue. A new command asked no range, and counted all as silent.

**Fix.** A request that has waited 400 ms for a range with no leader leaves the window. Commands that have yet to answer go before those that are clearing away.

**Test.** `a_snapshot_that_is_repeated_at_once_in_an_outage_blames_only_the_ranges_that_are_down`, which blamed 400 for 204 without the fix. The script has this file's name.

**Cost.** In an outage a router holds more requests, up to the largest window. They reach the nodes together when their ranges return.
