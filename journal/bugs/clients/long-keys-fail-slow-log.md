# One command with long keys got others' writes refused by a slow log

**Found by** the independent test of the router's fixes (`long-keys-fail-slow-log`).

**How it showed.** With a log that took 1 MB a second, one client's `MSET`s of 256 keys of 4,000 bytes got most of others' small writes `NOLOG`.

**Cause.** [A short command](crowded-log-gets-nolog.md) may use the log's spare room, since it has just one lot of lines. The test for that counted keys, but a lot also ends at 32 KiB of them.

**Fix.** A command is short only if it is within both limits of a lot.

**Test.** `a_command_with_more_than_a_lot_of_long_keys_is_not_short`, which failed before the fix.

**Cost.** In a crowded log, such a command waits its turn like any long one.
