# A burst of refusals got others' writes refused on a slow log

**Found by** the independent test of the router's fixes.

**How it showed.** The log took 1 MB a second. A read-only user sent 500 `GET`s of a 4 KiB key that was not its own, and others' writes got `NOLOG` for 9 s.

**Cause.** Refusals' lines were limited by a rate with a large burst, here 10 MB of text, and not by how far the log was behind.

**Fix.** While the log is behind, a refusal's line has only the first 128 bytes of its key.

**Not chosen.** Leaving refusals out while the log is behind would let a user hide its own behind a bulk load.

**Tests.** `a_log_that_is_behind_gets_only_the_start_of_a_refused_key`. The script is `refusals-fail-slow-log`.

**Cost.** The rest of such a key is not logged.
