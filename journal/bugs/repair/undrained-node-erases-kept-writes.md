# A node that had missed the end of its drain erased the writes that it kept

**Found by** the independent test of [the fix for stopped nodes](stopped-node-erases-kept-writes.md) (`undrained-node-erases-kept-writes`).

**How it showed.** A node was drained, stopped, undrained and retired, with no slip. At its next start it erased the only copy of an acknowledged write.

**Cause.** The draft went by the node's standing in today's charter, and the node by the last that it had seen.

**Fix.** A dead node that keeps writes gets the slip if it has drained under any charter.

**Test.** `a_drain_that_has_been_undone_still_counts_for_a_node_that_may_not_know`, seen to fail when only today's charter counts, and the script.

**Cost.** The slip may come for a node that would not erase anything.
