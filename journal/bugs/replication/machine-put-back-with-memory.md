# A machine that is put back with its memory

**Found by** the author of [the proofs of restarts](../../decisions/restart-proofs.md), by reading.

**How it showed.** In scenarios only. A follower acknowledges a write that the third voter lacks, and is then put back to a snapshot of its machine while the leader is down. The two that are left serve without the write.

**What could be mended.** Approvers remember how long each node's log was, and a resumed process does learn from them that its disk is old. But it then began again only those copies that were still recovering, as if
it had just started. Those that had recovered went on voting, however old the snapshot. Now all of them recover anew, from every voter.

**Test.** `proofs::doubles::a_process_that_is_put_back_with_its_memory_…`. It runs two identical clusters, and moves a running node from the earlier to the later one. It lost the write before the fix.

**What cannot be.** Take two runs. In one, the leader and the follower commit a write, the leader dies, and the follower is put back to just before the write. In the other, the leader dies just before the write.
Every process that still runs has the same memory and disk in both, and gets the same messages. The second run is one failed node, and must serve. So the first serves too, without the write.
Only a third party to every write could tell them apart, which is a majority of three in three. The same holds for an older snapshot for as long as no approver answers, since ranges must serve without approvers.
So a resumed process can also win an election in the half second before its first heartbeat is answered.
[Deposits](../../decisions/deposits.md) have since made the approvers that third party. `known_issue_a_machine_that_is_put_back_with_its_memory_is_not_believed` stays, for a write that is made while they are away.

**Cost.** An old disk whose copies had already recovered asks its voters once more.
