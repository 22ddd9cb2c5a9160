# A rebuild opened a standby, or closed a promoted range for good

**Found by** the independent tests of backups and of the operators' tools.

**How it showed.** After an empty rebuild a standby's range answered clients, and the follower exited 0. A range whose survivor had missed the promotion could be opened only by erasing it.

**Cause.** Only a range's copies know that it is closed. The tools took any mix of open and following keys for another run's promotion.

**Fix.** `draft rebuild` and `submit` stop with the slip `standby` if a survivor is not closed. A follower that finds such a mix fails. `standby promote` opens the keys that are left, at the beat that `--until` names, or without that if the archive has no later change to them.

**Test.** `a_standby_is_rebuilt_only_from_copies_that_are_closed` and `keys_that_a_rebuild_has_left_following_stop_the_follower_and_are_promoted_at_the_beat_of_the_others`. The scripts `empty-rebuild-opens-standby` and `rebuild-closes-promoted-keys-for-good`.

**Not done.** The follower could close the open keys itself. But the two cases look alike to it, and in the second it would close a cluster that is in use. Replaying to the archive's end could repeat writes that clients have sent again.

**With no copy left of any range,** no node knows that it was a standby, and the rebuild opened it (`standby-with-no-copy-opened-by-rebuild`). Heartbeats now say whether a node has a standby's copy, and approvers keep a lost node's last. If they have restarted too, the tool cannot tell, and asks. The test is `with_no_copy_left_only_the_lost_nodes_last_word_shows_that_it_was_no_standby`.

**What failed.** The first fix learnt of the standby only from leaders' reports, and its tester took every range's majority away (`leaderless-standby-opened-by-rebuild`). The surviving copies now say so too.

That last word could be [stale or empty](stale-heartbeat-opens-standby.md).
