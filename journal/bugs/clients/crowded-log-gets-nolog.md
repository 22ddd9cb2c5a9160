# Near a slow log's capacity, writes got `NOLOG`

**Found by** the independent test of [the fix that logs in lots](logged-delete-stalls-router.md), which caused it.

**How it showed.** The log takes 1 MB a second, and 180 to 200 clients send `MSET`s of 100 keys. From 11 to 40% got `NOLOG` or `TRYAGAIN`, where all had been served. With 150 clients none did.

**Cause.** Above 1 MiB of backlog, commands waited outside the log, where threads contend for room in no order. So some waited far longer than the rest.

**Wrong guess.** That the log's writes of 1 MiB rounded each wait up by a second. With 256 or 128 KiB, 15 to 24% still failed.

**Fix.** A command of up to 256 keys joins the log as it comes, as it did before, until that is 4 MiB behind. Longer ones still stop at 1 MiB, so that one of them cannot use up everyone's time.

**Test.** `a_short_command_takes_its_place_in_a_crowded_log_as_it_comes`, and the script `crowded-log-gets-nolog`. Both were seen to fail without the fix.

**The script runs alone.** Beside 16 others it once got 62 `NOLOG` and 67 `UNKNOWN`. Its crowd makes each command wait 3.5 s of the 4 that it may, so it has little slack. In three undisturbed runs the slowest took 3.54 to 3.65 s. We then paused its reader once: it held after 0.15 and 0.3 s, and failed after 0.5 s, though with `NOLOG` only. So a stall from its neighbours is the likely cause, but that run's logs were not kept. The pause does not explain the `UNKNOWN`s, which fit a stall of the nodes better, and a fault in the product is not ruled out. [Longer lines](../../decisions/outcomes-in-the-access-log.md) use up slack too. The workload and verdict are unchanged, and another model read the change and found it as strict.

**Cost.** Short commands can keep a long one waiting, and can again put a slow log over 2 s behind, when it counts as failing.

**Longer commands.** With 63 clients and 300 keys each, 29 to 32% still failed. Their mean wait is 3.5 s, so any unevenness is too much, and there were three kinds.

| Form | Failed |
|---|---|
| One line for all threads, with a place for each lot | 33 and 40% |
| A place for each command, for up to 20 lots | 17 to 20% |
| Also confirming a pipe's write 64 KiB at a time, where all of a megabyte waited for its end | 1 of 279, twice, and none of 277 |
| Also taking the place on arrival, and not at the first wait | None in four runs. But the crowd of short commands now filled one write of over 2 s, which counted as a failure: 1,932 `NOLOG` |
| Also counting those 2 s from the last 64 KiB | On a crowded machine, none in one run and 2 of 275 in another. The short crowd had none, and 2 of 835 |

The tests are `long_commands_get_room_in_a_crowded_log_in_the_order_in_which_they_began_to_wait`, which failed without the line, and `a_line_in_a_pipe_does_not_wait_for_those_behind_it`. The script is `crowded-log-refuses-long-commands`. A long command can now hold up the next for 20 lots. A slow file still confirms a whole write with its sync.
