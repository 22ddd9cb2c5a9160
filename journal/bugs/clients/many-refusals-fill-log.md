# A burst of refusals with long keys filled the access log's disk

**Found by** the independent test of the router's fixes (`many-refusals-fill-log`).

**How it showed.** 14,000 refused `RANGE`s from a binary key of 4 KiB filled 256 MiB in 6 s, and another user's write got `NOLOG`.

**Cause.** The limit on floods counted lines, and [such a line has 20 kB](refusal-floods-log.md).

**Fix.** Refusals' keys have a limit of their own, in bytes. It is apart from that on lines, or a few hundred long keys would hide others' logins.

**Test.** `a_flood_of_refusals_with_long_keys_is_counted_and_hides_no_login`, which failed before the fix.

**Cost.** In a flood, refusals with long keys are left out and counted sooner. A flood that goes on still adds some 80 kB a second for each thread, so the log needs rotating.
