# A sound node was replaced for an outage that was not its own

**Found by** the independent test of the fixes for space, on real processes. No release had it.

**How it showed.** The whole network was down for a minute. Soon after, one node was restarted three times, and its ranges called it stalled and moved all its copies.

**Cause.** The [account of a node that keeps crashing](../disks/bad-sector-never-repaired.md) charged every silence in full, and counted every return as a start.

**Fix.** One silence counts for at most `dead_after`, and for nothing under a hold. Only a new start counts as one, and a life as long as `dead_after` clears the account.

**Tests.** `nor_is_one_that_is_restarted_a_few_times_after_an_outage_of_everything` among the node's scenarios, and the script.

**Cost.** None.
