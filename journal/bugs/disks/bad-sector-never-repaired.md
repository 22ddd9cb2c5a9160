# One unreadable sector kept a node restarting for ever

**Found by** the second independent test of the core, on real processes.

**How it showed.** One sector of a table gave an I/O error, and a client kept reading a key in it. The node exited, and its supervisor started it again, 17 times in 100 s. Its ranges stayed on two copies, and nothing was moved.

**Cause.** Both ways of giving a node up need an unbroken silence, which each start ended.

**Fix.** Each node keeps, for each peer, the sum of its silences. After three starts that counts like one silence, and the peer's ranges call it stalled. A life as long as `dead_after` clears the account, and a hold suspends it.

**Tests.** `a_node_that_crashes_soon_after_each_start_is_replaced` among the node's scenarios, and the script.

**Cost.** One sector costs the moving of all the node's copies, and needs a node to spare.

**What failed.** Salvaging a table that gives an I/O error, as one that fails its checksum is. That [lost data](passing-read-errors.md), and was undone. Setting the time that a node has run against its silences: this one served for 3 to 6 s in each life, and so was never replaced.

**A node that lives long.** That account misses a node that runs for `dead_after` between its crashes, as the script's often does: it held in two runs of seven. Any longer time would miss a sector that is read more rarely.
But the node knows why it ended. A read that gets an I/O error now leaves an empty file beside its table, and the next start reads that table again. If the error has passed, the file goes.
If not, the node serves as before, reports `disk-damaged`, and says so in each answer to a ping. Its ranges then call it stalled, unless it is under a hold. No data is given up on that word, so errors on every copy at once still lose nothing.

Refusing to start until the table can be read would have needed no message. But two such sectors in a cluster of three would then stop every range for good.

Its tests are `a_bad_sector_is_known_from_the_next_opening_until_it_can_be_read_or_its_table_has_gone` in `io/disk`, and `a_node_with_a_bad_sector_is_replaced_however_long_it_runs_between_its_crashes`. It costs a byte in that answer.

A node that crashes for any other reason, and runs for `dead_after` each time, is still not replaced. Its copies are whole, and catch up in each life.
