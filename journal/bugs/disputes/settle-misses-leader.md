# A dispute could not be settled through a copy with no version

**Found by** the independent test of operators' tools, in two forms. If the copy that a repair had made led the range, `submit` timed out however often it was run.
If both holders had been replaced, `disputes` said that nothing was in dispute, while the key stayed `DISPUTED`.

**Cause.** A node's answer was a list of versions, so a copy with none did not mention the dispute. `submit` sent the settlement only to nodes that had mentioned it, and
only a leader can log one.

**Fix.** The answer says separately whether a copy has the dispute open and whether the node has a version. `submit` goes to every copy that has it open, and `disputes`
lists one with no versions, with the advice to use `--set` or `--delete`.

**Tests.** `versions::a_copy_with_no_version_lists_the_dispute_and_invents_none_even_after_a_split` in the node's scenarios, and the scripts `settle-misses-leader` and
`dispute-without-versions`.

**Cost.** One message changed.
