# A settlement that had partly ended could not be confirmed while a node was down

**Found by** the independent test of the fixes to operators' tools, by reading, and then shown on real processes. **It is open.**

**How it shows.** If any of a settlement's disputes ended before `submit` began, and any node is down, `submit` exits with 1 and says to submit it again once that node answers. The other rulings take effect all the same.

**Cause.** It is the cost of [not taking silence for an end](settle-claims-success.md). No node lists such a dispute, so there are not two that were seen to end it.

**Why it is not fixed.** On paper, the word of most of the range's voters would do. But a node's answer is the same whether its copy has ended the dispute, is empty, or has yet to apply the entry that began it, and approvers' view of that is seconds old.
A false "ended" is worse than this false failure. Telling them apart needs a change of the protocol.

**Test.** The script `settle-again-needs-every-node` is expected to fail.
