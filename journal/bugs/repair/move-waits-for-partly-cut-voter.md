# A removal waited for ever for a voter that answered pings

**Found by** the second independent test of the core, on real processes. Its relative is `move-waits-for-slow-voter`.

**How it showed.** A drain never ended if the third voter heard only the move's source, or if its disk was so slow that it never caught up with its leader.

**Cause.** Removing a healthy source needs the third voter's consent. [The earlier fix](move-waits-for-stalled-voter.md) let that voter leave instead, but only if it was silent or full. In the first case the source heard it, so no majority called it stalled.
In the second nothing did. The leader also asked each time for its latest entry, which a voter that trails by a steady second never has.

**Fix.** A leader asks for what it had applied when the step began. And while a removal is due, fellows call a voter stalled on its own word, in its pongs, that it is cut off from two of them or applies committed entries more than `dead_after` late (`cannot_consent`).

**Tests.** `a_move_ends_beside_a_voter_that_hears_only_its_source` and `a_leader_asks_for_a_consent_at_one_entry_however_many_follow`, among the node's scenarios, and both scripts. Only the script has the slow disk: a read that stands still in a scenario makes the node unhealthy.

**Cost.** A pong lists the ranges in which its node lags, which is none in a sound cluster. A slow voter is still not replaced unless its range moves.

**What we did not choose.** Calling a voter stalled whenever its consent is long overdue is simpler. But a lying leader could then starve an honest voter, and have it skipped. One liar can neither cut a voter off from two fellows, nor delay entries that the voter already has.

**Wrong guess.** The voter did not say that it was cut off from the destination, because it had never had the entry that named it. A copy with no leader now probes the destination that its map names.
