# An approver on an empty disk stays at block 0 if two others' keys were replaced first

**Found by** the simulator: `disks` 10060400.

**How it showed.** An approver starts on an empty disk, and two other approvers get new keys before it has taken a block. It then fetches the same checkpoint every few seconds, reports `stale-head`, and never votes. The other three go on.

**Cause.** Its charter file has the old keys, so it can reach only one approver. A checkpoint with charters that it does not know needs the word of two. It does not fall back on replaying that one's blocks, and nodes and routers no longer have the first ones.

**Wrong guesses.** That approver is the seed's liar, which we first suspected. Our first three stagings caught up, since the rig has no handshakes and its router keeps the whole log.

**Fix.** An approver whose checkpoint no one confirms or denies in time replays that source's blocks instead, as a router does. They bring it the new keys. A source gains nothing by that: one that claimed a short log was always asked for blocks.

**Cost.** It replays the whole log. If the one source has archived its first blocks, it still needs the current charter file.

**Test.** `an_empty_approver_catches_up_after_two_others_have_had_their_keys_replaced`, which was expected to fail before.
