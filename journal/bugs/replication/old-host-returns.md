# Two processes counted as one node

**Found by** the independent test of operators' tasks, on real processes. 0.3.0 had it too.

**How it showed.** A node was moved to a new host with `draft edit --address`, and the old host booted again. Counters went back within 40 s, with no other fault.
`key-shared` was reported, and stopped nothing.

**Cause.** A link from any process with the key replaced the present one, and recovery ran once for each start. After both had recovered, each acknowledged and voted without the
other's promises. Peers did hold the id of the latest start, but nothing asked whose notes they were reading, and a displaced process just had its id recorded again.

**Fix.** Three parts, of which the first two make it safe.

1. Each batch of notes names the start that sends it, and the start that it is for. A node reads it only if its disk holds the sender's id. Until then a few batches wait, so a restart is no slower.
   A batch for a start that the disk does not know is dropped, since a vote or an acknowledgment may answer the other process.
2. A process that finds an unknown id at a voter fences the ranges that they share, steps down, and recovers from every voter, under a new id. It begins that recovery again once the voter has recorded it.
   Without the second beginning, P could ask B and then C while Q asks C and then B, and each would end with one peer and a majority.
3. A hello says which address its sender started with. If the charter has another, or two hosts have used the key, the hello is refused and a dial finds out who is at the address.
   A process also closes its link to a member whose address changes. A router used to stay with the old host for as long as that ran.

**Other roles.** Two approvers with one key can vote twice, which is the one lying approver that the log bears, and part 3 keeps their peers on one of them. Coordinators are not trusted. Routers may share a key, and each start has its own sessions.

**Tests.** Among the node's scenarios, `proofs::a_process_whose_place_another_has_taken_makes_no_majority`, and `a_count_never_goes_back_while_two_hosts_take_turns_…`, which swaps the hosts and cuts links at random.
For links, `a_host_that_the_charter_has_moved_away_from_…`. The planted bug is `displaced-goes-on`.

**Cost.** About 20 bytes for each batch of notes. Two nodes that have never met exchange their records first, which takes a round trip and a sync. A node whose log hangs cannot take up with a peer that has restarted.
A lying voter can now make a fellow voter recover again, and have it reported as `disk-old`. It could already stop that range.

**What did not do.** Exiting at the first sign of a double comes too late, may stop the right process, and lets one liar stop any node. Reading notes from a peer of which there is no record at all would have saved the first
exchange, but left [an old disk beside a new voter](old-disk-vouched.md) open.

**What was left.** A router could still pair the displaced process's answer to a read with that of a voter that was cut off as well. [That has its own page](displaced-process-confirms-read.md).
