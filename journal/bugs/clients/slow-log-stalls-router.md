# A log that was read slowly stalled all of a router's clients

**Found by** the independent test of the router's fixes, after a log that hangs had been dealt with.

**How it showed.** With `--log-writes` into a pipe that took 4 KiB every half second, one client's 800 `SET`s made other clients' `GET`s take 9 s.

**Cause.** The thread that serves clients waited for each write's line. Its patience began anew for each, so a log that always answered within it could hold the thread for any time. Any other line, in any process, was waited for in the same way.

**Fix.** Waiting for the log comes out of one allowance for the process: a tenth of the time, beyond the 250 µs that a sound log needs for a line.
A write whose lines are not out by then is held in its lane, and its thread goes on. It leaves once they are written, or gets `NOLOG` when its time is up. A process that ends waits for its last lines.

**A wrong guess.** Ending the turn after one slow write is not enough. Each kind of reading in a turn can meet one, and a `GET` needs two turns.

**A mistake in the first version.** The waiting had also been what slowed a bulk load to the log's pace. Without it the lines piled up, and a steady log counted as failing (`bulk-load-outruns-log`, from the independent test of this fix). A connection with a held write is now not read while the log has a backlog.

**Tests.** `a_bulk_load_is_slowed_to_the_pace_of_its_log`, `a_write_waits_for_a_slow_log_and_is_refused_when_its_time_is_up`, and `a_log_that_is_slow_holds_no_one_up_and_says_when_it_has_taken_a_line`.

**Cost.** A held write is looked at again within 100 ms. The first writes that meet a hung log get `NOLOG` after 3.75 s and not 2 s. While the log is slow, a crash can lose more lines of logins and refusals, though none of a write that ran.
