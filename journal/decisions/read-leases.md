# Reads that account for the third copy

> **The data path.** Owed writes, and leases from the voters that a read does not ask.

**Problem.** A read asks the leader and one follower. A lying leader can have a write confirmed by the other follower, and then pair the old value with the
opinion of the one that has not applied it. Reads are four fifths of the traffic, so the cure must cost a warm read next to nothing.

There are two cases. The follower that is asked may have *promised* the write. Or the other one may have gone on without it, so that it knows nothing.

## A write that is owed

Each answer names the last write to the read's keys that another copy may have backed, and the router takes no older reply. An opinion includes only what has passed.
If the claim is older, both copies are asked to answer once they have that write. The router keeps what each first said it owed, so later writes cannot starve a hot key.

- **Nodes keep no state for this that safety rests on.** The request's `after` only says when to answer. A node ignores one beyond its log, so a liar's invented debt sends the read through the log, and holds nothing.
- **Holding the first opinion** until the write had passed would save messages. But the leader's claim would still be older, so both would be asked again anyway.
- **An old scenario demanded the very lie.** It had a read return the value from before three writes that both followers had confirmed. Its replacement checks that the read waits for the first, and not for the next.
- **An unapplied split** stops a follower's opinions, as it does a leader's claims. The child may already have writes that this log will never hold.

## A follower that was left out

| Option | Verdict |
|---|---|
| Ask all three copies | Half as many messages again, and a third cache to keep warm. Kept for when a lease raises a doubt, where the design had the log |
| Leases between nodes | 2,200 pings a second from each of 450 nodes, against a budget of 125 |
| A list on every batch of responses | The design. It costs every batch, and nodes must remember each router's last request |
| A lease that the router asks for | Chosen. It shares a packet with reads when it can, at most every 75 ms for each link. On a cold link it goes out beside the read |

**A lease says since when.** A follower may answer just before its peer tells it what it missed, and the peer's next lease would then look clean. The design kept
a peer listed for a second after that, and sent any slower read through the log. But p99 on 450 nodes at full load is a second, so overload would have fed itself.
One age for the whole lease was our next try, and one flapping pair would have spoiled every read in flight. Each peer now has its own age, for 8 s.

**Whether an answerer has itself left the third out** comes from its lease too, so no answer carries that.

**Each answer names its leader and voters.** The design had only the leader. But a router's map can lag a move, and it would then take a lease from the voter that has left.
Comparing versions instead would have sent reads through the log after every split, and for as long as approvers are down.

## Cost

**The aim of a warm read as cheap as before is missed, by about a tenth.** These are from `scripts/costs`, with 16,000 commands, in a router and three nodes together.

| | Instructions for a warm read | Its messages, bytes | Instructions in a mix with writes |
|---|---|---|---|
| Before | 14,000 | 479 | 34,700 |
| Owed writes and leases, before copies kept accounts | 15,440 | 515 | 35,300 |
| With the accounts, which also make writes dearer | 15,950 | 515 | 40,000 |
| Voters as an array in place of a 128-bit number and two lists, and `owes` as a whole word | 15,710 | 529 | 38,400, with other changes to writes |

We had guessed at 250 instructions. No part is large: 300 for checking voters in the router, 300 for copying larger answers, 250 for encoding them, 230 for asking the accounts, and 120 for renewing leases.
Leases add no message that shows here. What has not been tried is to keep each range's verdict in the router until a lease changes, and to leave the voters out of an answer whose version the router's map has.

A router that cannot reach the third copy, while the other two can, reads through the log.
