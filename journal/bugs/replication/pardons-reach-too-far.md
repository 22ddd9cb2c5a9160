# A new key, or an old vouch, let a liar lose a write

**Found by** the independent test of the operators' procedures, and the vouch by the review of the design.

**How it showed.** A lying leader kept a write from one follower, which had noted it for the other. When operators rotated that other's key, or submitted a vouch from an earlier outage, the follower confirmed the old value.

**Cause.** A copy forgave its debts to any node whose key had changed, since `draft revoke` and `draft rotate` gave charters that no node could tell apart. And any new vouch for any member forgave every silent peer.

**Fix.** `draft revoke` gives a key that begins with fixed bytes. Only such a key, or a retirement, forgives. A vouch reaches only the copies of the node that its ticket names, if they waited by then,
and forgives only peers that have been silent throughout that wait. A vouch for a start pardons nothing.

**Wrong guess.** We first forgave only retired nodes, having taken that for what `draft revoke` does. The scenarios revoke that way, and so passed.

**What the fix broke.** In the simulator (`forks`, seed 3), a liar came back on an empty disk and repeated its false claim to the copy that had noted it. Only that copy was shown as waiting, so no vouch reached the other. A vouched copy now tells its creditors that they may stop repeating its own word.

**Tests.** `data/node/tests/scenarios/pardons.rs`, and the script `rotation-lets-liar-lose-write`, also with `VOUCH=1`.

**Cost.** A range that has both a missing write and an unproved disk or a single source needs a second vouch. The independent test of this fix found the latter. We kept it, since the first vouch does not tell operators that a write is known to be lost. So does one whose liar was only given a new key, or was revoked by an earlier release's proposal.

**And then.** In 2 of 150 seeds of `forks` (105 and 116), a range stayed down after its liar came back emptied with the same key, however often operators vouched. Its terms went on rising, and a copy that lacked a debt never yielded, so no vouch reached it. Such a copy now counts as waiting after 16 terms with no commit. Both seeds pass, and no other test shows it.
