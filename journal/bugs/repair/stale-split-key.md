# A queue's range never split again

**Found by** the second independent test of the core (`stale-split-key`).

**How it showed.** A range outgrew `range_bytes` while the log was stopped, and its oldest keys were then deleted. Its leader asked for a split at the old key for ever, followers found too little below it, and the range grew without bound while `health` said `ok`.

**Cause.** A survey set the key only if there was none, and only a split, a merge or a new leader cleared it. So a wish outlived its cause.

**Fix.** Each survey checks the key by the followers' own measure, and replaces or drops one that they would refuse. An order that the voters give up drops the wish too, and starts a new survey.

**What we did not do.** The finder suggested that every survey replace the key. In a bulk load surveys come faster than the log orders a split, so the leader would then give up splits that it had asked for itself, and each costs the range its rest time.

**Tests.** `a_wish_to_split_follows_the_keys_of_a_queue` and `a_split_that_was_given_up_is_not_asked_for_again_without_a_cause`.

**Cost.** A range that is over its size is surveyed once more after each order that is given up. If the keys go between the wish and its order, the split is still refused once, and the next waits for the rest time.
