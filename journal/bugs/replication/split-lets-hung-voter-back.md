# A split kept a voter with a hung disk from being shut out

**Found by** the last independent test of the core, on real processes.

**How it showed.** One voter's disk hung, and the ranges were split at once. Another voter rebooted 3 s or 15 s later. Its ranges waited at `restart-unproved`, where they should serve in 2 s.

**Cause.** As in [an earlier bug](hung-voter-let-back.md), the hung node went on sending notes that let it back in. A log of those notes showed two kinds:

- A new range's copy there had yet to catch up. It greeted its leader every 200 ms, and the leader sends no entries to an unhealthy node. So that never ended. Any copy that recovers does the same.
- Each new range's leader or candidate drew `Busy`, `Rejected` or a pre-vote from it. Those need no sync, and came for as long as the splits went on.

**Fix.** A copy that recovers asks for no entries while its node is unhealthy. Those three answers are dropped if their sender is silent or unhealthy, and not expected back. To drop a note is always safe, and the asker repeats its question once it hears the node.

**Tests.** `and_although_it_has_a_copy_that_has_yet_to_catch_up` and `and_although_it_answers_the_leaders_and_candidates_of_new_ranges`, among the node's scenarios. The script `split-lets-hung-voter-back` showed the bug in 3 of 5 runs before the fix. With it, 21 of 22 runs held, of two or six tries each. So did 108 single tries on a build that logged those notes.

**What is left.** The one failure was not traced, since it did not come again. A voter that has lately paused is expected back for 2 s, and its answers let it in for that long, which may be the cause. `known_issue_and_although_it_gives_such_answers_after_a_recent_pause` shows that case. To drop those answers too could cost a range the pre-votes of a pausing voter that it needs.

**Cost.** An unhealthy node's copies catch up only once it is healthy.

**What failed.** The first fix had only the first half, and the script still showed the bug in 3 of 15 runs. It also kept ready copies from greeting, which stopped reads while both followers' reads hung. A scenario that only hung a log and split the range never showed the bug, in 40 variants.
