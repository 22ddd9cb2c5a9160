# A slow repair named sound nodes

**Found by** [the run on 1,000 nodes](../../measurements/1000-nodes.md), whose repair drew 530 notices of `repair-held`. The advice about a sound node is to revoke it.

**Causes.** We staged two, and cannot tell how many of those notices each explains.

- A copy took an order that no longer applied to it for one that had not begun. So if the command log was slow to take a finished move's receipt, the followers blamed their leader.
- A learner blamed the leader for not promoting it, while the leader waited for a slow voter.

**Fix.** A move that has made the range whole is not held. If one of the range's nodes has been slow in the last 15 s, the alert names that node, even if it is the reporter. It comes no later than before.

**Rejected.** Raising no alert beside a slow node, as `stall-disputed` does, would hide a range that stays short of a copy. And only slow round trips count. We first counted probation too, but a liar can put its peer on probation, which would then have named itself.

**Tests.** `a_repair_that_has_ended_is_not_held_up_while_the_command_log_lacks_its_receipt` and `a_slow_voter_is_named_and_not_the_sound_leader_that_waits_for_it`.

**Cost.** A liar that holds up a repair is not named for a range in which another node is slow.
