# A full tag or a nearly full disk stopped a standby

**Found by** the independent tests of backups and of the operators' tools.

**How it showed.** The follower exited, and every promotion failed, even with nothing to replay.

**Cause.** Every step of a replay counted as adding data to the tag at its span's start.

**Fix.** A full tag refuses no step of a restore, which brings only what another cluster has taken. A full disk takes those that only delete or change the stage.

**Test.** `a_replay_that_adds_nothing_may_run_on_a_full_disk` and `a_restore_writes_to_a_full_tag`. The scripts `full-tag-stops-standby` and `full-disks-block-promotion`.
