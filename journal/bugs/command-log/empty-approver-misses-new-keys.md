# An approver on an empty disk stays at block 0 if two others' keys were replaced first

**Found by** the simulator: `disks` 10060400. Open.

**How it shows.** An approver starts on an empty disk, and two other approvers get new keys before it has taken a block. It then fetches the same checkpoint every few seconds, reports `stale-head`, and never votes. The other three go on.

**Cause.** Its charter file has the old keys, so it can reach only one approver. A checkpoint with charters that it does not know needs the word of two. It does not fall back on replaying that one's blocks, and nodes and routers no longer have the first ones.

**Wrong guesses.** That approver is the seed's liar, which we first suspected. Our first three stagings caught up, since the rig has no handshakes and its router keeps the whole log.

**Why it is open.** We tried no fix. Replaying from the one source should be safe, since every block is certified, but it changes how every process catches up. A restart with the current charter file, which the guide asks for, should end the wait.

**Test.** `known_issue_an_empty_approver_catches_up_after_two_others_have_had_their_keys_replaced` in `control/approver/tests/log`. With one key replaced it passes.
