# After an interrupted promotion, no follower went on

**Found by** the independent test of the operators' tools.

**How it showed.** After Ctrl-C on `standby promote`, before it had decided, every follower waited for ever.

**Cause.** Only the promotion's own path for errors handed the ranges back.

**Options.** Catching the signal does not cover a host's death. A heartbeat in the head's stage would race with the promotion's own steps.

**Fix.** A follower that sees no stage change for 10 s hands the ranges back itself, the head first, so the promotion can no longer decide. One that was only slow takes them again under a new run. The follower then waits twice as long, so the two cannot take turns for ever.

**Test.** `a_follower_goes_on_after_a_promotion_that_died_undecided`, and the script of this name.

**Cost.** A promotion that takes over 10 s to read one beat does that work again.
