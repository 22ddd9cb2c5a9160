# A reboot waited beside a voter whose disk had hung while it was idle

**Found by** the independent test of [the fix for two processes with one key](old-host-returns.md), which brought it to light.

**How it showed.** One node's log hung while no client wrote. Four seconds later another voter rebooted, and their ranges waited for operators, in 5 of 11 reboots.

**A wrong guess.** Everyone took it that an idle node writes nothing, and so never notices the hang. We had idle nodes sync twice a second, and the script failed as often as before. Comparisons of copies write all the time.
That change was taken out again, [wrongly](../disks/idle-hung-disk-with-data.md).

**Cause.** A trace of the real processes showed the hung node shut out after a second, and then let back again and again. Each comparison made a leader announce its commit index, to silent followers too.
In a range that had logged nothing since the hang, the follower acknowledged what it had long held, and any acknowledgment lets a peer back. A reboot in the next 400 ms had no proof.
The hung node used to answer the rebooted one from memory, which hid this. Now it must first have that start on its disk.

**Fix.** A leader announces commits only to followers that it hears, as it already did with entries and reminders. That passed the scenario, and the script still failed:
the hung follower now asked for the entries that it had missed, which let it back too. No promise comes of that question, so it no longer does.

**Tests.** `proofs::hangs::a_reboot_does_not_wait_…` and `and_although_it_asks_…`, and the script of this name.

**Cost.** None that we know of. A follower that is heard again is told at the leader's next tick.

**What is left.** Noticing a hang takes up to 600 ms for the next write, 700 ms for the stall, and half a second for the shutting out. A reboot within that time still waits, and a `known_issue_` test shows it at one second.
Answering from memory would close the gap, but the hung node could then restart with the earlier process on record, and make a majority with it.
