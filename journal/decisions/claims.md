# Only one of two goes on alone

> **The data path.** A node claims a peer at the approvers before it leaves that peer out, so that one liar and one cut link lose nothing.

**Problem.** Two honest copies that could not hear each other both went on, and [a third that lied gave them different histories](../bugs/replication/liar-and-cut-link.md).
Three parties cannot tell that from a failure, so a fourth must choose. Yet the loss of a site, with two approvers in it, must still heal.

| Option | Verdict |
|---|---|
| While approvers hear the peer, only the lower id leaves it out | Approvers take 1.25 s to miss a node, so half of all failovers would wait for that. And the lowest id, cut off from all nodes, would stop all its ranges |
| Claims in the command log | Stops failover while two approvers are down |
| Relay the two nodes' notes through others | No one would be out. It needs a tunnel with its own MACs, and was not tried |
| Claims in each approver's memory | Chosen. The round trip falls within the 200 ms for which a peer is listed anyway |

`verify/sim/tests/liar/claims.rs` models the grant with one lying approver, in 192,503 states. It was written before the code, and first run after it. It leaves out all the exceptions below.

**What the scenarios and seeds taught us.**

- A leader that was cut off from all nodes won against one of them, passed the entries in flight, and stopped its range for good. A claim now needs an answer from some other node. A node that misses three peers and hears none gives its claims up.
- A node whose messages came in bursts claimed its peers and never heard of its rivals. If approvers fall silent along with three peers, it now counts as failed itself.
- We waited for silent approvers until they lapsed. An existing scenario allows a failover one second with all four paused, so they get 400 ms.
- A site was lost just after another had returned, and a range took over 2 s. The end of a peer's claim now shows that it has let this node back.
- We guessed that a restarted node was held back by the wait after its own failure. It went on as soon as its *questions* had gone unanswered.

**Cost.** The loser of a cut link is no spare in the ranges that the two share. A second cut, a partition that leaves approvers hearing both sides, or a restart of both ends can stop ranges that used to serve. With five copies, so can one cut between two sites, if its pairs are not all won by one side. A liar can stop its ranges by claiming its peers, as it could already in other ways.

**What is left.** [Deposits](deposits.md) have since closed these, but for a cut that looks like a lost site from both sides. In each case L lies, and B and C are honest.

| Counterexample | Why it stays |
|---|---|
| B goes on without C and confirms a write. Approvers then lose B, or it restarts. C goes on with L, which denies the write | C cannot tell that from B's death with nothing written. It would have to wait for operators after any two failures in turn |
| C notes a write for B. B fails, and C restarts | Notes and promises are in memory. Logging notes alone is not enough, since a restarted copy may also drop synced entries that it had promised |
| A cut also hides B or C from the approvers, or splits those two and two | A lost site looks the same |
| C's links to B are refused, and all routers with its leases have seen theirs close | C takes B for killed, and does not wait for an answer unless a rival is already known |
