# After an epoch, the map lacked ranges for good

**Found by** the independent test of operators' tools, on real processes. The manual admitted a part of it: a range that had replaced most of its copies on the discarded branch was never repaired.

**How it showed.** A range split into four on blocks that an epoch discarded. The map had two ranges afterwards, no repair ended, honest nodes were accused of `forged-snapshot`, and one more loss stopped 192 of 256 keys.

**Cause.** A copy offers only its last receipt, and the map took that across any number of versions, if most of the old voters signed. So it missed earlier splits and merges, and any range whose old voters had left. A range that was partway through a move, or frozen for a merge, lost its order and stayed so.

**Fix.** The map catches up by state and not by steps (`control/rules/src/entries/adoption.rs`, `data/node/src/outlines.rs`). Nodes outline the ranges that are ahead of the map. The map takes a row of outlines that fits exactly over a row of its own ranges, and gives again any order that was under way.
Each outline needs most voters of the ranges whose keys it takes, or any two nodes could claim a range. So nodes keep what their discarded map knew, and one that knows only an earlier state passes its word on to that state's voters. Most live nodes can stand in for lost voters.
A node that was away may hold a range that began and ended on the discarded branch. The voters that have its keys end it, by saying that they are past nothing.

**Tests.** `control/rules/tests/rules/adoption.rs`, the node's scenarios in `epochs.rs`, and `decisions.rs`, which runs epochs, rebuilds, drains, splits, merges, crashes and power cuts in random orders.

**Cost.** Three new statements, under version 4 of the rules, and one small file on each node. Keys that moved on the discarded branch are not served for the seconds that catching up takes. For an hour after an epoch, an image that is ahead of the map and a stranger's entries are refused with no accusation. Operators' boundaries come back as ones that may merge.

**Wrong guesses.**

- Offering every missed receipt needs a history that no one has after a power cut, and signatures of nodes that died, which is why they were replaced.
- Adopting one range at a time leaves the map with spans that never were, and hands the say over the remaining keys to voters that never had them.
- Tombstones alone do not lead to the present voters: one is deleted when its range merges, though that range's child lives on elsewhere.
- The random test found three gaps in the first version. A range absorbed its neighbours and split again at the same key; it was adopted alone, and nodes then forgot who should speak for the rest. They now say who absorbed a range. And a rebuild just before the epoch left half the nodes naming voters of which two were retired, who could pass nothing on. And the log waited for the receipt of an open split whose parent had since merged away.
- The independent attempt on this fix found a fourth (`epoch-never-adopts-last-move`). A move ended as the log stopped, and one voter that had stayed was lost. The source never hears that it has left, so it passed its word only to the old voters, and the destination's counted for nothing. A node now also refers to the voters that a move it knows of leads to.

**What is left.** A row waits while one of its ranges has no majority's word. If a rebuild was discarded before most nodes had seen its block, operators must sign it again.
