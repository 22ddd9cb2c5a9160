# A router's past date failed other routers' writes

**Found by** the independent test of wrong dates. A milder form had been [left open](old-router-forgotten.md).

**How it showed.** After a router had started 16 times a day ahead, 5 to 11% of all routers' writes failed across sites. After one start in 2165, a range took no write again.

**Cause.** Ranges dropped the sessions and replies with the lowest numbers, which were then the live ones, and raised one floor for all routers. No router skipped more than a century.

**Fix.** [Ranges drop by use, and keep a floor for each member](../../decisions/whose-session.md). How far a router may skip depends on the charter, and on no date.

**Tests.** `after_many_starts_under_any_wrong_date_no_router_fails_a_write_or_loses_its_session`, which replaces the known issue's test, and `a_range_that_an_earlier_release_has_left_with_no_numbers_takes_writes_again`.
The scripts are `past-wrong-date-fails-writes-across-sites` and `far-date-stops-range-for-good`.

**Cost.** A router whose own earlier starts were ahead has the first write of each thread renumbered.
