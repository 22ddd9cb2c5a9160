# One unreadable sector kept a node restarting for ever

**Found by** the second independent test of the core, on real processes.

**How it showed.** One sector of a table gave an I/O error, and a client kept reading a key in it. The node exited, and its supervisor started it again, 17 times in 100 s. Its ranges stayed on two copies, and nothing was moved.

**Cause.** Only a bad checksum counted as damage, so the table was never salvaged. And both ways of giving a node up need an unbroken silence, which each start ended.

**Fix.** An I/O error in reading a table is damage. The salvage reads the table again, so an error that has passed costs nothing.
Each node also keeps, for each peer, by how much its silences have outlasted its lives. After three returns that counts like one silence, and the peer's ranges call it stalled. A life of a minute clears the account, and a hold suspends it.

**Tests.** `a_table_that_the_disk_cannot_read_is_given_up_unless_it_can_be_read_again` in `io/disk`, `a_node_that_crashes_soon_after_each_start_is_replaced` among the node's scenarios, and the script.

**Cost.** A disk that fails every read for long enough has its tables given up, and fetched again. They stay in `damaged/`.

**What failed.** At first the script held only by the second half of the fix. It fails positioned reads, and the salvage checked tables with a plain one. Now all reads of a table are alike.
