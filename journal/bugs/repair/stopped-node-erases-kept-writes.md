# A drained node that was down at its retirement erased the writes that it kept

**Found by** the independent test of operators' tools (`stopped-node-erases-kept-writes`).

**How it showed.** A node kept acknowledged writes that its range had gone on without. Operators drained it, stopped it and retired it, and the draft did not stop. At the one further start that the guide asks for, the node erased the only copy of those writes.

**Cause.** The slip `kept` passed over dead nodes, on the thought that a dead node erases nothing. That holds only if it was never drained.

**Fix.** The slip covers every node that will erase its disk. For one that is not heard it goes by the last heartbeat, and by the alert `writes-dropped`, which outlasts a restart of the approvers.

**Rejected.** Stopping at every drained node that is down would break the guide's usual steps for the many that keep nothing. The node cannot guard the writes itself, since the amendment does not say which slips were allowed.

**Test.** `and_a_copy_that_has_been_replaced` now also stops the node, and restarts the approvers.

**Cost.** Drafting a node's retirement also asks for the alerts. A node that is retired before it has ever returned to find its writes dropped has reported nothing, and gets no slip.
