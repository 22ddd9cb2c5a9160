# A stall of 0.3 s failed writes beside a crowded log

**Found by** CI, where `crowded-log-gets-nolog` failed now and then.

**How it showed.** That script got `NOLOG` and `UNKNOWN`, once in CI and once on a crowded machine.

**Cause.** Its 190 clients each wait for all the others' lines: 19,000 of 183 bytes, at 1 MB a second. The slowest write took 3.63 to 3.66 s of the 3.75 that it has. So any stall of over 0.1 s was too much, of the reader, the router or a node's sync. One pause of the reader for 0.3 s gave 85 `NOLOG`, 7 `TRYAGAINLATER` and 3 `UNKNOWN`, the same mix as in CI. The `UNKNOWN`s are writes that leave the log with a few milliseconds to live.

The word `NOLOG` was a second bug. A session called the log stalled if it had taken none of that session's own lines for a second, though it took others' all the while.

**Wrong guess.** That a starved thread let the pipe run dry. With the whole cluster and six busy loops on one core, the log still passed 0.999 MB a second, and the script held twice of twice.

| Option | Verdict |
|---|---|
| Not counting the wait for the log | It breaks the promise of a reply within 4 s, and clients resend after 5 |
| A larger pipe | It helps only the first round. Later the wait is the crowd's lines over the rate |
| Many keys in one line | Far shorter, but whatever reads the log would have to change |
| Only a write's first line with `address` and `command` | Built first. But a payment's lines should each stand alone, as a test of the routers demands |
| Only its first eight lines with those | It outlasted a pause of 0.8 s. But a reader that picks lines by their command misses keys, as `paused-log-loses-writes` did |
| **Only its first eight lines with `address`** | Chosen. Each line still names its user, client and command |

**Fix.** That, and `NOLOG` only if the log has taken no one's lines for a second.

| The reader pauses once for | Before | After | After, with 300 keys a command |
|---|---|---|---|
| 0.3 s | 95 of 823 fail | None, and the slowest takes 3.45 s | None, 3.47 s |
| 0.5 s | Not run | None, 3.61 s | None, 3.68 s |
| 0.8 s | 393 of 804 fail | 98 of 890 get `TRYAGAINLATER` | 14 of 297 fail, one with `UNKNOWN` |

These are single runs. The usual wait fell from 3.5 to 3.0 s, and the slack rose from 0.1 to 0.6 s.

**Tests.** `a_log_that_is_still_taking_other_clients_lines_is_not_said_to_have_failed`, which failed before the fix, and `only_a_writes_first_keys_repeat_its_address`, which did too. Both scripts are unchanged.

**Cost.** Finding the address behind a ninth key takes a second look. The script is now further from the limit, so [the order of a crowd](crowded-log-gets-nolog.md) rests on that bug's unit tests.

**Left.** The limit has moved, by calculation from 200 such clients to 235, and is not gone. Beyond it writes are refused, as `known_issue_a_write_outlasts_a_log_that_others_keep_four_seconds_behind` shows.
