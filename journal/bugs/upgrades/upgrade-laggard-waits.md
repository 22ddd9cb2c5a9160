# After a clean stop of 0.3.0, ranges waited for operators if one node did not return

**Found by** the independent test of the operators' tools, in the fix of [unchecked entries](../replication/unchecked-entries.md).

**How it showed.** The nodes of 0.3.0 were stopped one after another, and the last did not come back. Every range waited for `draft upgrade` and `draft vouch` (`upgrade-laggard-waits`). So did one beside a node that had been down during the upgrade.

**Cause.** 0.3.0's new leaders log an entry with a time of their own, which the node that stopped first had missed. A copy took such a time from one holder only if it could not otherwise recover from a power cut.

**Fix.** In its first start after 0.3.0, a copy takes up to one tick past its own clock from one holder, whatever its state (`StatedTimes` in `trust/clock.rs`). That is [the same one tick](../replication/leader-ends-ids-early.md#before-the-first-tick) that ids outlast.

We had written that this tick ends no id early, and that was wrong. The entries by which 0.3.0 deletes ids allow for no tick, and a liar can log one. So a copy now takes such an entry from one holder only once it has itself counted the time that the entry states,
and in a later start not at all. A new leader of 0.3.0 states a time that is seconds ahead, so the wait is of seconds. A split's child inherits the allowance, and a merge or an image ends it, since a merge can set the clock back.

Taking any time, and withholding signatures until the copy has counted it, would cover every case. It needs a debt that outlasts restarts and images, which is one more stored number.

**Tests.** `in_its_first_start_after_an_upgrade_a_copy_takes_one_tick_of_a_lone_holders_time` and `a_lone_holder_ends_no_id_by_a_time_that_the_copy_has_not_counted`.
`upgrade-calls-sound-disk-old` has its first verdict again: one vouch must do. Both scripts held in three runs of three.

**What is left.** The range still waits, for the third voter or for operators, if the entries that it has missed move its clock by over a 64th of `keep_once`, or if its node starts twice before it has taken them (`upgrade-laggard-starts-twice`).
By default the first is 67 minutes, and takes a range that had logged nothing for so long.
Each case has a `known_issue_` test in `liars/clock.rs`, since CI does not build the release from which the script starts.

**Cost.** No format or message changed. In that one start, a lying leader can move a copy's clock a tick ahead.
