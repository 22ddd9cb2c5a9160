# One logged delete of many keys stalled a router's thread

**Found by** the independent test of clients (`logged-delete-stalls-router`).

**How it showed.** With `--log-writes` and a sound file, a `DEL` of 150,000 keys stopped its thread for 5 to 7 s on a busy machine, and then got `NOLOG`.

**Cause.** All of a command's lines were made in one go, and each waited for the log's thread. During a sync none waited, so they could overflow the log's memory.

**Fix.** Lines of changes are not waited for one by one. A command gives them in lots of 256, or 32 KiB of keys, and only while the log has under 1 MiB to write. Connections take turns at that, for 5 ms of each of the thread's turns.
The command is held until its last line is synced, as before, and its connection starts no other until it has given them all. If its time ends while its lines still move, it gets `TRYAGAIN`.

**Rejected.** Logging each part of a `DEL` as it is made needs a sync for each thousand keys, and a log that fails midway would leave it half done.

**Tests.** `a_command_gives_its_lines_in_lots_that_the_log_has_room_for_and_leaves_only_after_the_last`, `a_command_whose_time_ends_amid_its_lines_never_leaves_and_blames_only_a_log_that_has_stopped` and `the_lines_of_changes_are_not_handed_over_one_by_one_and_crowd_the_log_before_any_is_lost`. The second was seen to fail when a lot does not count as the log's moving, and when a command's lines outlast its time.

**Cost.** A command with over 256 keys waits a turn more. Its lines may have others' between them, and some may be logged for a command that never leaves. Logging still counts towards its 4 s.
