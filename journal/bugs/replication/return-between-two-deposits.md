# A copy that returned just after a vouch stopped its range

**Found by** the fault test `so_does_a_follower_that_had_committed_some`, in 3 of 35 runs.

**How it showed.** A vouch dropped writes that only a down node had. That node restarted at once, and one range never became whole. Its copies reported `forked-range` every second.

**Cause.** One of the other two had passed the new term's opening, and the second had not: it still waited for its [deposit](../../decisions/deposits.md), or for the opening itself. The returning copy's claim then bound only the second, so neither history could get two voters. Deposits had widened that moment from one message to a sync and a round trip.

**What failed.** A copy first answered no question of a voter that was out while its first deposit was on its way. That left 2 stops in 48 runs, and we then hid those with a wait in the test, which is gone again. We also thought of disregarding the returning copy's claim after a vouch. That would let an old vouch pardon a later lie.

**Fix.** In a range with a vouched node, the leader decides for all whether a term's opening is passed. A follower acknowledges it only once it could pass it, and passes it only after the leader, whatever it has heard meanwhile. If the claim comes first, no one passes, and the range takes the writes back.

A scenario that holds up random messages around the return stopped 12 of 60 ranges before that, and 22 of 60 after. Taking the writes back had never worked, and one more stop was left:

| Fault | Cure |
|---|---|
| The returning copy claimed its last write only of the peer for which it had deposited it. The vouched copy went on leading where that peer could not follow | It claims it of a vouched copy too, until operators pardon it. Without that limit, 44 of 1,000 runs of five voters stayed stopped after a liar's revocation, and with it 1 |
| It set its writes aside for an opening that came to nothing, and later reported them as dropped. So did a copy that dropped more of its log than it had to | A locked entry is not set aside for an uncommitted one, and a copy drops only what cannot lead to its debt |
| Both had passed the opening, but only one a later entry. The other needed a note, which the returning copy refused until it had an image, which needed both | A copy gives notes once two others have passed a later term |

Then 300 of 300 passed. The simulator found that a leader which is joining waits for its followers, so a range whose members are changing opens its terms as before.

**Cost.** While the charter names a vouch for one of a range's nodes, the deposits of a failover come one after the other. That is a sync and a round trip more.

**Left.** The stop can still come during a change of members, or if the leader's word takes so long that a new term begins. The independent test of failover found a third way, in `restart-as-dropped-writes-return`: one of the two restarts in the second in which the range is taking the writes back. It then cannot tell that it had not passed the opening, and keeps it. A second vouch ends it, with the returning node stopped.

**Tests.** Those in `proofs/returns.rs`, with `known_issue_so_is_one_that_returns_as_the_leader_alone_has_passed_the_opening`.
