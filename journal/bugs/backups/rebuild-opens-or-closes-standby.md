# A rebuild opened a standby, or closed a promoted range for good

**Found by** the independent tests of backups and of the operators' tools.

**How it showed.** After an empty rebuild a standby's range answered clients, and the follower exited 0. A range whose survivor had missed the promotion could be opened only by erasing it.

**Cause.** Only a range's copies know that it is closed. The tools took any mix of open and following keys for another run's promotion.

**Fix.** `draft rebuild` and `submit` stop with the slip `standby` if a survivor is not closed. A follower that finds such a mix fails. `standby promote` opens the keys that are left, at the beat that `--until` names, or without that if the archive has no later change to them.

**Test.** `a_standby_is_rebuilt_only_from_copies_that_are_closed` and `keys_that_a_rebuild_has_left_following_stop_the_follower_and_are_promoted_at_the_beat_of_the_others`. The scripts `empty-rebuild-opens-standby` and `rebuild-closes-promoted-keys-for-good`.

**Not done.** The follower could close the open keys itself. But the two cases look alike to it, and in the second it would close a cluster that is in use. Replaying to the archive's end could repeat writes that clients have sent again.

**Left.** If no copy of any of a standby's ranges is left, no node knows that it was one.

**What failed.** The first fix learnt of the standby only from leaders' reports, and its tester took every range's majority away (`leaderless-standby-opened-by-rebuild`). The surviving copies now say so too.
