# An idle node with real data never noticed that its log had hung

**Found by** the third independent test of the core, on real processes.

**How it showed.** One node's log hung, and no client wrote for 15 s. Another voter rebooted, and their range of 60 MB waited for operators. `health` had said `ok`.

**Cause.** [The first fix](../replication/reboot-beside-idle-hung-disk.md) had idle nodes sync twice a second. That was removed when a trace showed that comparisons of copies write all the time. They do so only in the nearly empty ranges of
that script: they are paced by bytes, and a full range is compared once in ten minutes. Both causes were real, and each had hidden the other's fix.

**Fix.** A node whose log has had nothing for half a second writes a record to it.

**Tests.** `proofs::hangs::nor_if_the_range_holds_much_data`, and the script.

**Cost.** Two syncs a second on an idle node. A full node is spared them, and so still notices a hang only at its next write.
