# A copy that caught up across a split skipped a purge

**Found by** the independent test of the replication core, on the programs of `e1d06905`. A range split while a restore had closed some of its keys, and the restore then ended. A `DELRANGE` across both halves got `OK`. A copy that had been away skipped it as it caught up. Two such copies outvoted the right one, and the purged keys came back for good.

**Cause.** A follower works entries out before it applies them, and does not wait at a split. It judged the purge by the applied list of closed keys, which still had those that the split gave away. The entry that opened them was in the other half's log. The leader had applied the split, and so saw none. A snapshot's `Keep` and an `Import` were skipped in the same way. An earlier fix had mended only the opening of snapshots.

**Fix.** Every job is judged by the closed keys that lie within the range's bounds at its own entry. That is what each leader has always done, so logged entries keep their meaning. It costs a copy of the list for each entry while a restore runs.

**The same mistake elsewhere.** We went through all that `work_out` reads from the applied state, and found two more: [a deposed leader](deposed-leader-skips-a-write.md), and [a number that is about to be forgotten](write-runs-ahead-of-its-forgetting.md).

**Tests.** `a_copy_that_catches_up_across_a_split_runs_a_purge_beside_keys_that_were_closed_before_it`, the planted bug `closed-beyond-split`, and the script `purged-keys-return-after-catching-up`. `copies_end_alike_whichever_way_each_came_by_a_mix_of_all_entries` tests the rule itself.
