# A range forgot the router that had run longest

**Found by** the independent tests of clients and of the reports, each by itself.

**How it showed.** After other routers' threads had come and gone 256 times, as ordinary restarts bring about, the oldest router's writes were 35 times slower, and some failed.

**Cause.** A range that is short of room drops the session with the lowest numbers, taking it for the oldest. Numbers began at the router's start, in microseconds, but then only counted requests. So the lowest were those of the
live router that had started first. Its session was dropped again after each write, and the range ran one write at a time.

**Fix.** Once a second, each router's numbers skip ahead to the clock, so a session's highest number says when it was last used. Numbers that a range has pushed ahead go on from there by the steady clock. Adding the lead to the
date was tried first, but a date that is then corrected would count it twice.

**Test.** `numbers_keep_up_with_the_clock_so_that_no_ended_session_seems_newer` in `data/router/tests/router/retries.rs`.

**Cost.** The requests in flight get timers once a second. No format changes. Dropping sessions by their last use would have changed replicated state.

**Left.** A router whose date is behind the others' by more than the age of the 256 last sessions is still the one that is dropped, until that much time has passed.
`known_issue_a_range_keeps_a_running_router_whose_date_is_behind_those_that_have_ended` shows it.
