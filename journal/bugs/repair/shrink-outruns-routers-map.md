# A range that had shrunk was two copies ahead of the map

**Found by** the independent test of changes of members. It came with [minors](../../decisions/minors.md).

**How it showed.** The command log stopped while orders from five copies to three were open, and one node went down. Every request to 67 of 200 ranges failed.

**Cause.** A router wants two followers' word where the map shows five voters, which allows for a range that is one copy ahead. This one had three voters, and one follower left. We had seen that, and wrongly counted on the receipt coming at once.

**Fix.** While such an order is open, a router asks for as many followers as three voters need. The guards of `draft`, `submit` and `can-stop` had the same blind spot, and now also count the three that stay.

**Cost.** From the order on, a range outlasts one liar and not two, as it will once it has three copies.

**Test.** `a_range_that_has_shrunk_outlasts_a_voter_before_the_map_shows_that`, and the script of this name. The guards have no test of their own for this case.
