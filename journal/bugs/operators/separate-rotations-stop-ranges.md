# Two proposals together stopped ranges

**Found by** [the check of the operators' tools](../../measurements/checking-the-operators-tools.md).

**How it showed.** Four rotations of nodes' keys were drafted side by side, and submitted one after another. Each passed without a word, and 4 of 16 ranges lost their majority. In `5afc9e75` the first would have voided the others.

**Cause.** The review counts the nodes that are dead, retired or cut off by its own step. A node that an earlier amendment has just cut off is none of those.

**Options.** Counting every node that has been cut off since the draft needs no question to the cluster, but would also stop operators who restart each node before they submit the next. Asking at every `submit` who is down would slow an urgent revocation.

**Fix.** Only a proposal that other amendments have passed asks, and only if both cut a process off. It waits until `can-stop` would agree, as a later step of one proposal does. `--allow outage` skips the wait.

**Test.** `a_rotation_that_was_drafted_beside_another_waits_until_those_nodes_are_back`.

**Beside it.** `roll` killed only the outer shell of a command that ran out of time. A process group would have been one line, but a background group cannot ask for a password on the terminal. So it stops each process, kills its children, and then kills it.
