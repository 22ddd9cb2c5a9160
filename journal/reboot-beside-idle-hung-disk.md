# A reboot waited beside a voter whose disk had hung while it was idle

**Found by** the independent test of [the fix for two processes with one key](old-host-returns.md), which caused it.

**How it showed.** One node's log hung while no client wrote. Four seconds later another voter rebooted, and their ranges waited for operators, in 5 of 11 reboots.

**Cause.** An idle node wrote nothing, so it did not notice the hang, and no one shut it out. It could not answer the rebooted node either, since it must first have that start on its disk.

**Fix.** A node whose log has not grown for a heartbeat writes a small record. The hang then shows as it does under load.

**Tests.** `proofs::hangs::a_reboot_does_not_wait_…`, and the script of this name.

**Cost.** An idle node syncs its log twice a second, and less often with hundreds of partners.

**What is left.** Noticing takes up to half a second for the write, 700 ms for the stall, and half a second for the shutting out. A reboot within that time still waits, and a `known_issue_` test shows it at one second.
Answering from memory would close the gap, but the hung node could then restart with the earlier process on record, and make a majority with it.
