# An epoch let a merge remove a boundary that operators chose

**Found by** the guide's test of an epoch beside an approver with no block. It failed once, waiting for the map to show a split from the discarded blocks.

**Wrong guess.** The map had failed to adopt the split. The nodes' logs show that it had. Within two seconds the new range then moved back to its parent's nodes and merged, before the test first looked.

**Cause.** A node's outline of a range does not say who chose its boundary, and the map took every adopted boundary as one that a merge may remove. The manual said so. But operators split ahead of a load, so their ranges are small and cold, and merged at once. The test passed only by looking first.

| Option | For | Against |
|---|---|---|
| Have the test accept a merge | No change of the rules | The epoch still undoes the operators' order |
| Put the boundary's origin in the outline | Exact | A copy does not know it, only a remembered map does. Outlines of one range would then differ, and miss their majority |
| **Keep every adopted boundary** | One line, and it errs on the side that operators can undo, with `draft merge` | Ranges that split by themselves on the discarded blocks no longer merge unasked |

The rule holds from version 5, so older logs replay. **Test:** `no_merge_removes_an_adopted_boundary_since_operators_may_have_chosen_it`. The guide's test is unchanged.
