# `status` can call a range whole for a heartbeat too long

**Found by** the work on [stalls](../../decisions/stalls.md). It is open, and no fix was built.

**How it shows.** A follower falls behind, and `status` calls its range whole until the next heartbeat, half a second later at most.

**Why it stays.** Any answer is of a moment that has passed. Asking every node at each question would shorten that to a round trip, and the follower could still fall behind before the operator has read it.
Only holding writers back for a slow follower would make "whole" last, and then one slow node could stop its ranges. `status` gives the age of its heartbeats, and `can-stop` goes only by those that came after it began.

**Test.** `known_issue_a_range_is_not_called_whole_once_a_follower_has_fallen_behind`.
