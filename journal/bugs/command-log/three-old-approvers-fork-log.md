# Three approvers on old disks forked the log

**Found by** the author of [the fix for empty disks](three-empty-approvers-restart-log.md), by reading, and then shown in a test of the approvers.

**How it showed.** Three approvers were put back from backups while the fourth was out of reach. They certified other blocks for heights that were decided, and the log stopped until an epoch.

**Cause.** They confirmed each other's heads, and signed 200 ms later. Nodes knew better, but might not have dialled yet, and a node that no longer held the missing blocks could only claim a height. Claims cannot stop an approver,
or two lying nodes could halt the log.

**Fix** (`standing.rs` in the log's client).

- After a start an approver signs nothing until the other three, or most nodes, have named no later block, or 3 s have passed.
- Whoever cannot give an approver the blocks that it asks for shows it the certified header of its own head. An approver that has seen one by today's keys, two or more blocks ahead, is not fresh and does not sign.
  It goes on once it has the blocks, or after an epoch.

One block ahead does not count. A liar could show the next block's certificate, keep the block back, and so halt the log.

**Test.** `approvers_on_old_disks_certify_nothing_below_the_head_of_a_node` in the approver's `lost_logs.rs`, with nodes that have the blocks and nodes that do not. The planted bugs are `sign-before-listening` and `sign-below-a-proof`.

**Cost.** An approver that restarts while another approver and half the nodes are down waits 3 s longer.

**What is left.** If the three reach no one who knows a later block, they cannot tell that from a restart with the others down, after which the log must go on. The `known_issue_` test shows that case.
Nodes do not save empty blocks, so those that have restarted too may know no later block.
