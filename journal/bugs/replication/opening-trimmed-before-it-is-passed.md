# A follower panicked if it trimmed an opening that it had yet to pass

**Found by** CI's fixed seeds: seed 1 of the mode `disks`, after [another fix](emptied-disk-beside-slow-voter.md) had given it a new course. It was never released.

**How it showed.** A node panicked with "it lies between the commit index and the last". The copy had prepared entry 1557 and passed only 1553, but had committed and trimmed its log through 1559.

**Cause.** A follower passes a prepared opening once its leader has. Meanwhile, by our reading, it can apply that entry and later ones on two witnesses' word, and trim them. `follow_opening` then looked for the hash of an entry that was gone.

**Fix.** It leaves such an entry alone. The copy passes all that it has committed as soon as it is sure, as it does after any catching up. Nothing changes in a run that did not panic.

**Test.** That seed, in `no_write_is_lost_with_a_disk_while_its_other_holder_is_silent`. No smaller test stages it, so a later change may take the seed elsewhere.

**Cost.** One comparison in each review of a copy.
