# A log that no one read hung the router

**Found by** the independent test of clients.

**How it showed.** The router logged to a pipe whose reader had stopped. After 405 logins, no new client was answered, and older connections hung too.

**Cause.** Each thread wrote its own lines, under one lock, and a write to a full pipe blocks. Every role used that log.

**Fix.** A thread of its own writes the log. Others still wait for their lines, so that a crash loses none, but only until a write has taken 200 ms. A command that must be logged waits for up to 2 s, and then gets `NOLOG`.
From then on no one waits, lines are kept as for a full disk, and `health` says `log-failing`.

**Test.** `a_pipe_that_is_not_read_holds_no_one_up_and_loses_only_lines_that_it_counts` in `apps/countersign/src/roles/log.rs`.

**Cost.** Each line passes to another thread and back, which `--log-writes` pays for every key. That was not measured. A process that is killed while its log hangs loses the lines that wait.
