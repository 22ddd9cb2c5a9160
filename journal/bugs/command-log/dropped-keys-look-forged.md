# What a dropped key had signed looked forged

**Found by** the independent test of the operators' tools.

**How it showed.** Past 8,192 former keys, rotations drop the oldest. A voter that had been away then accused its honest peers of `forged-write`, and did not catch up. True old alerts were shown as false.

**Cause.** The fix for a full charter had this side effect. Old signatures were checked only against the keys that the newest charter lists.

**Fix.** The lineage remembers each key that an amendment drops. Keys that an epoch leaves out stay forgotten, since they may be an attacker's.

**Test.** The scripts `dropped-key-accuses-honest-voters` and `rotations-falsify-old-alerts`.

**Cost.** 36 bytes of memory in each process for each dropped key.

**And then.** The first script still failed now and then, [for another cause](../replication/unstarted-nodes-stretch-timeouts.md).
An approver also forgot a disk's mark that such a key had signed, and a node took one for forged. Both now ask the lineage too (`a_disks_mark_still_counts_when_charters_have_dropped_its_key`, which failed before).
We first had the node ask only the lineage. An emptied node's is still empty, so it accused honest approvers, which the simulator's first seeds showed.

A link's greeting refuses such a key as unknown, where it refuses a listed one as replaced.
