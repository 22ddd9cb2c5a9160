# A liar loses writes beside one cut link

**Found by** the developers' own scenarios, and long listed as a known issue. The review of the design showed that it was not forced.

**How it showed.** With the link between two honest nodes cut, both attempts of the drill `forked-range` took effect on real processes.

**Cause.** Each of the two left the other out after 400 ms, or 5 s after its own restart, though approvers heard both. A router that held both their leases still took a read.

**Fix.** With [claims](../../decisions/claims.md) only one of the two goes on, a restarted node waits for a peer that approvers hear, and a router refuses reads between two that have parted.

**Tests.** `a_liar_loses_no_write_while_its_two_peers_are_cut_off_from_each_other`, and the script `liar-beside-cut-link-loses-write`.
