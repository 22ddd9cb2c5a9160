# One unreadable sector kept a node restarting for ever

**Found by** the second independent test of the core, on real processes.

**How it showed.** One sector of a table gave an I/O error, and a client kept reading a key in it. The node exited, and its supervisor started it again, 17 times in 100 s. Its ranges stayed on two copies, and nothing was moved.

**Cause.** Both ways of giving a node up need an unbroken silence, which each start ended.

**Fix.** Each node keeps, for each peer, the sum of its silences. After three starts that counts like one silence, and the peer's ranges call it stalled. A life as long as `dead_after` clears the account, and a hold suspends it.

**Tests.** `a_node_that_crashes_soon_after_each_start_is_replaced` among the node's scenarios, and the script.

**Cost.** One sector costs the moving of all the node's copies, and needs a node to spare.

**What failed.** Salvaging a table that gives an I/O error, as one that fails its checksum is. That [lost data](passing-read-errors.md), and was undone. Setting the time that a node has run against its silences: this one served for 3 to 6 s in each life, and so was never replaced.

**What is left.** A node that runs for `dead_after` or longer between its crashes is not replaced. The script's node often lives for 10 s, until it leads the range again, and its `dead_after` is 10 s. So it held in only two runs of seven, and stays among the known issues.
