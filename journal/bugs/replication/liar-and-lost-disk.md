# A liar and a lost disk made a range forget a write that its third copy had noted

**Found by** the independent attempt to break one history.

**How it showed.** A lying leader and follower B acknowledged a write, which C only noted. B lost its disk, the liar denied the write, and `GET` gave nil.

**Cause.** A claim with no doubt counted as the whole truth, and an emptied copy has nothing to doubt. So B's first question lowered C's debt to nothing.

**Fix.** A claim lowers no debt until its sender has met the receiver. At that meeting B learns what C has noted for it. If its log lacks that, B *recalls* it: it owes the entry itself, and goes on claiming it.
Keeping only C's debt was the first idea, and would not do. B and the liar are a majority, and C's promises are unconditional.

**A wrong guess.** I first let B ignore a note that its log contradicted, since it must have been free to drop the entry. But a stopped range goes on opening terms, so after a second restart B's log contradicted the note for no such reason.
Two default seeds of `forks` then showed that a revoked liar, back with a new key and an empty disk, recalled its own lie from a peer that had yet to read the revocation. So a copy says which debt it has been forgiven.
A liar that returns on another disk and *keeps* its key cannot be told from an honest node that has lost one, so its range waits. The simulator's operator now signs for that. The drill `forked-range` ends in the same way, and left its range waiting whenever the second twin had asked for a note. It now takes its claims back first.

**Honest clusters lose nothing by it.** A note is only of what a quorum has synced, so with one lost disk another copy has the entry. With two, the range used to go on without a word. Now `status` shows `WAITING`, and `draft vouch` gives the writes up. So does revoking a voter.

**Three more ways to the same loss,** which the review of the design listed:

| C | Fix |
|---|---|
| Was out, or restarted after its note | [Deposits, and notes that outlast a restart](../../decisions/deposits.md) |
| Met B before it had collected B's deposits. B's blank claim then lowered the debt, or the two went on first | B takes nothing from a peer until approvers say that this has collected |
| Had only promised the entry, which the emptied B released | A copy that has yet to meet releases nothing, and B recalls C's last promise. With three voters that entry is on a quorum's disks |

B first recalled the later of the note and the promise. That failed 130 of 10,000 seeds, where recalling no promise failed 15: a liar had given C another history, whose promise then replaced the true note. C now offers a promise only if its log holds the note, and none fails.

**What remains.** C promised the entry and then restarted, so it only doubts its tail. It cannot tell a tail that it promised from one that it took early, or made as leader, which an honest range may drop.
To wait then would stop honest ranges after a restart and one lost disk. C could know, if it kept each promise as it keeps a note, so this is not forced. With five voters a promise is no sign of a quorum, and is not recalled.

**Tests.** Scenarios in `parting.rs` and `in_turn.rs`, and Raft's `three_voters_back_no_other_history_after_one_has_lost_its_disk_beside_a_liar`. The planted bugs are `recall-nothing` and `lower-debts-before-meeting`.
