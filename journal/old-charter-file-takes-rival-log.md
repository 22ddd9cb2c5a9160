# An empty router with an old charter file takes a rival log

**Found by** [the third attacker](third-attacker.md). It is open, and this page rests on reasoning, not on a fix that was built.

**How it shows.** All approvers' keys have been rotated. A router starts with no log and the first charter file, and reaches only a thief of three old keys. It takes the thief's log, and later reports `stale-head`.

**Why it stays.** The file is all that the router knows. Everything that it holds and hears is also what it would in a cluster whose keys were never rotated, in which it must take that log.
Asking for a second source changes nothing, since the thief has three keys. Giving the file a date of expiry would only bound the time, and would stop routers in a cluster that is never amended.

**Test.** `known_issue_a_router_with_an_old_charter_file_takes_no_log_from_replaced_keys`, in the approver's tests.
