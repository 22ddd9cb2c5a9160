# A drained node could not erase its data with the current charter file

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** A drained node was stopped, retired, and started once, as the guide says. It exited, since its key was not in the charter, and clients' values stayed on its disk.

**Cause.** Loading the credentials refused a retired key before the node had opened its map. The guide also says to copy the newest charter file to every host.

**Fix.** For a key that the file retires, the node opens its disk as of its last charter, with no network. It erases if its own map shows it drained, and otherwise exits and says why it has not. The file's signatures stand for the approvers' refusal.

Whether it was drained is now worked out from the charters, and not remembered in the process. A node that had seen its retirement and then crashed used to forget.

**Test.** `a_drained_node_that_was_down_at_its_retirement_erases_its_data_with_the_new_charter_file`, on real processes.

**Cost.** None.
