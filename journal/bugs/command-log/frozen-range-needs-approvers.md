# After a power cut in mid-merge, a range served nothing without approvers

**Found by** the independent test of the core.

**How it showed.** Every process died just after a range had frozen for a merge. The nodes and a router returned, and the range's keys failed until an approver did too (`frozen-range-needs-approvers`).

**Cause.** The freeze is in the range's log at once. But only the merge's two orders can end it, and they were only in the map, which a node saves half a second to some minutes later.

**Fix.** When a block orders a move, a merge or a rebuild of one of a node's ranges, the node puts the blocks that its saved map may lack into its write-ahead log (`storage/blocks.rs`). Checkpoints carry them on, and a start replays them.
They come before any step that the node takes by that order. A freeze needs every voter's consent, and each gives it only once those blocks are on its disk.

A move has the same gap on the routers' side: a router follows no range to a leader that its map does not allow. It now gets the blocks from the nodes (`moved-range-needs-approvers`, which failed in two runs of two before, and held in two after). A split changes no voters and ends in one step, so it logs no blocks.

| We had thought of | Why not |
|---|---|
| Taking the order from the freeze's own entry | The lower range decides the outcome, and its log has nothing yet. The upper one would take the missing order for one that had been given up |
| Saving the map before a consent | That encodes the whole map for each block with a merge |
| A file of blocks | It needs a sync of its own on the event loop |
| A leader that lacks the order hands over | We wrote this, and then saw that all voters must consent to a freeze |

**Test.** `a_frozen_range_comes_back_from_a_power_cut_without_approvers`, with the blocks in the log and in a checkpoint. The script held in six runs of six.

**Cost.** A new kind of record and one more row, in format 5. A node writes each such block once more, and up to 4 MiB of them in a checkpoint. A node whose disk is full logs none, and neither does one that has had over 4 MiB of blocks since it last saved its map.
Such a node consents to no freeze, so its ranges merge later. Its moves are as exposed as before.
A node cannot tell when a save of its map has reached the disk, and takes it that the one before the last has. If two in a row are lost, the range waits for an approver as it did.
