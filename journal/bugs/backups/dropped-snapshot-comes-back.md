# A dropped snapshot could be read again

**Found by** the independent test of time and delays, in 3 of 3 runs on `e1d06905`. A snapshot was dropped, and gave `NOSNAPSHOT`. After a handover `AT` read it again, for 20 s.

**Cause.** A node keeps the proof of a snapshot's moment until the driver tells it to forget that, and a new leader opens any snapshot whose proof it has. If that message was late and the range had not changed, it opened the dropped one anew.

**Fix.** Each copy already listed the snapshots that its log had lately opened. A leader now opens none of those again, and the list outlasts a cut of the log and passes to both halves of a split. A node that restarts has no proof. It costs nothing.

**What we did not do.** Counting a drop as a change would void the proof in every case. But drops are not paused, so any drop could then fail another snapshot.

**The second fix.** The list held 16 ids. An independent test of this fix made and dropped 17 more snapshots before the handover, and the first came back in 3 of 3 runs. An id now stays for as long as the node has its proof, or a hold that may yet get one. The test below failed without that, and the script is `dropped-snapshot-returns-after-sixteen`.

**Tests.** `a_leader_that_was_not_told_to_forget_a_snapshot_does_not_open_it_again_once_it_is_dropped`, and the script `dropped-snapshot-comes-back`.
