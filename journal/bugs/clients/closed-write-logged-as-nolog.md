# A sound log gave a closed connection's writes the outcome `NOLOG`

**Found by** the independent test of the fixes of late replies (`closed-write-logged-as-nolog`). [That fix](closed-connection-logs-unknown.md) caused it.

**How it showed.** Connections were reset while their writes waited for the log's sync, and 13,000 of 15,000 outcomes were `NOLOG`.

**Cause.** Only ticks note that the log moves, and a closed session gets none. It also kept its turn in a crowded log.

**Fix.** It never blames the log, and gives up its turn.

**Test.** `a_closed_connection_blames_no_log_and_gives_up_its_turn`, which failed before the fix.

**Cost.** None.
