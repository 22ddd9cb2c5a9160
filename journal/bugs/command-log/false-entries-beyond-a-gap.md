# False entries in a block beyond a gap raised no alert

**Found by** the review of [messages that have no effect](../../decisions/stray-messages.md).

**How it showed.** An approver sent a router that was two blocks behind a certified block with an entry added. The router dropped it, and no alert named the sender.

**Cause.** A block that does not follow the head cannot be applied, so all of it was excused. But its header states the root of its entries, which needs no earlier block.

**Fix.** The entries of such blocks are checked against their headers.

**Test.** `false_entries_in_a_block_beyond_a_gap_are_reported`.

**Cost.** Blocks that come beyond a gap are hashed once more.

## Three that stay, and why

- **A key that was replaced seconds ago.** An honest approver that has not yet seen the rotation relays the very same signed vote. The receiver cannot tell the two apart, so a report would accuse honest members. The window can only be shortened.
- **An honest coordinator that is dismissed as idle.** One that needs over 12 s to order a rack's repairs leaves the same log as a thief who orders them at that pace to hold up the rest. Any rule that spares the first gives the second longer than the promised 12 s, or lets it go unreported.
- **A range that is called whole a heartbeat too long.** A follower can fall behind just after any question to it was answered, so no answer is current when an operator acts on it. Asking the leaders afresh would shorten that time, and not end it. Only slowing all writers to their slowest follower would, which [was rejected](../../decisions/stalls.md).
