# A merge could leave a restore that no one could give up

**Found by** reading.

**How it showed.** Each range lists the keys that unfinished restores have closed, in at most 1 MiB. A merge joined two lists without looking. Every later step left the list over its limit and was refused, even one that shortened it, so those keys stayed closed for good.

**Invariant.** No list passes its limit, and a restore can always end.

**Fix.** A range with closed keys does not offer to merge, and a voter does not consent to absorb a frozen range that has any. A step that leaves a list no longer is always taken, which frees lists that a rebuild or an earlier release has joined.

**Wrong guess.** That the first check is enough. A restore can close keys after the followers have consented to the freeze and before the leader logs it, so only the frozen range's list is final. The test stages that.

**Old entries.** An earlier release may have logged such a step and refused it. The first fix took that entry when it replayed it, and left the difference to the copies' next comparison. But copies stop for an upgrade at different checkpoints, so some would open keys that others keep closed, and then work out later writes differently. The rules' version cannot gate this, since a range's log does not record it. So the old step keeps its number and its meaning as `ReleasedAdvance`, and `Advance` is a new variant.

**Tests.** `a_range_is_not_absorbed_while_a_restore_has_closed_some_of_its_keys`, and `a_list_that_is_too_long_can_be_shortened`.
