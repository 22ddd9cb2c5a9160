# A reset of links to the approvers let both ends of a cut go on

**Found by** the independent test of the core.

**How it showed.** Beside a cut link, the waiting end's connections to the approvers were reset once. It went on within 0.3 s, and the drill `forked-range` replaced an acknowledged write.

**Cause.** A closed link made the node forget that approver, and a node that heard no approver needed no grant.

**Fix.** With [deposits](../../decisions/deposits.md), a node does without an approver only if a router misses it too.

**Tests.** `a_node_that_is_cut_off_from_a_peer_and_from_approvers_backs_no_write`, and the script `reset-links-let-liar-lose-write`.

**Cost.** A node that routers hear, and that is cut off from a peer and from the approvers, backs no write until a link is mended. A failover with two approvers down [waits 700 ms](../../decisions/deposits.md#cost).
