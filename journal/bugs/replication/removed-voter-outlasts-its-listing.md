# A removed voter could give an old value once its peers stopped listing it

**Found by** a reading of [the listing of such voters](../../decisions/a-learner-follows-two-voters.md#480000-new-seeds-with-a-move), which ends 10 s after a peer's map has dropped the seat.

**How it could show.** The voter and a router hear no approver for longer than that. The peer's lease then names no one, so the router believes the voter and a liar.

**Fix.** The voter is honest, so it can keep the time itself. It answers a read only if, within the last 7 s, approvers have confirmed its map, or each other voter has shown it no later block. A grant against a voter does as well, since it has then collected that one's deposits. So does a start, after which a copy meets each voter or needs a grant. A peer that shows a later block is one from which it fetches that.

| Also weighed | Why not |
|---|---|
| List the voter until it has collected | A dead one never does, so every lease would stay off the routers' short path |
| A lease names the height that it needs | A new message, and bytes in every lease |
| A router with an old map believes no lease | All reads would go through the log while approvers are down |

**Cost.** One comparison for each read. A node that hears neither three approvers nor one of a range's voters leaves that range's reads to the other two, or to the log. That now rests on clocks whose rates differ by less than a third, as leases do.

**Test.** `a_voter_that_hears_neither_approvers_nor_its_peer_stops_vouching_before_that_listing_could_end`, and the planted bug `answer-on-any-old-map`. Raft's test had a switch that ended the listing while the voter went on answering. No node does that now, so the switch and its expected failure are gone.
