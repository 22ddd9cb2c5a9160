# Tests on real processes that raced their own set-up

**Found by** running every test again and again on a crowded machine, at load averages of 60 to 170. Each cause was read from the logs of the failed cluster.

| Test | Cause | Now |
|---|---|---|
| `a_rotation_that_is_submitted_whole_waits_for_each_step_to_return` | It leaves a rack cut off for 5 s, which is `dead_after`. One node was revived 0.4 s after the test had drafted the next rotation, and `draft` rightly refused to cut off a second rack | It runs `countersign wait` after the restart, as an operator would. Its assertions are the same |
