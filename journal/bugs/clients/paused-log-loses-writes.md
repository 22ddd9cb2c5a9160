# A write took effect with some of its keys missing from the access log

**Found by** the independent attempt to break the router's fixes. The log's reader paused for 1.5 s during an `MSET` of 1,500 long keys, and 1,178 were logged.

**Cause.** It was new with [the log's own thread](stalled-log-hangs-router.md). A write checked that the log was empty, added its lines, and waited for them. That had
been enough while each line blocked. Now its own lines could pass the 8 MiB that may wait, and the wait succeeded for lines that were counted as lost.

**Fix.** A write gets `NOLOG` if the log has lost any line since its first check. The count is shared, so another thread's loss can refuse it too, which is safe.

**Tests.** `pacing::a_write_does_not_run_if_the_log_has_left_out_any_of_its_lines`, and the script `paused-log-loses-writes`.

**Cost.** Two more turns of the log's lock for each logged write.
