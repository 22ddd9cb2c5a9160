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

**What remains is a limit of the threat model.** The write itself is gone, and C knows of it only in memory. If C was out, or restarts before B has met it, no one does. The same holds if C had only promised the entry and never passed it, since the emptied B releases that promise.
Two of three copies have failed there, and closing it would need a sync for each note, which is what notes exist to avoid.

**Tests.** Two scenarios in `parting.rs`. The planted bugs are `recall-nothing` and `lower-debts-before-meeting`.
