# A WATCH that was left behind spoiled a pooled connection for good

**Found by** the second independent test of the clients. Earlier releases have it too.

**How it showed.** node-redis gives a connection back to its pool without `UNWATCH` when a read after `WATCH` fails. After one pause of the nodes, most transactions got `CROSSSLOT` until the program was restarted.

**Cause.** The old `WATCH` stayed, and refused each later one on another tag. The client then sent no `EXEC`, so nothing cleared it.

**Fix.** Once the next `EXEC` is sure to abort, the watches guard nothing, and are dropped. The next `WATCH` succeeds, its `EXEC` aborts, and the connection is clean.

**What was not done.** Answering that `WATCH` with `OK` would spare the one `CROSSSLOT`. But a program that really watches two tags would then abort for ever and never be told why.

**Test.** `a_watch_that_was_left_behind_does_not_spoil_a_pooled_connection_for_good`.

**Cost.** Each `WATCH` that is left behind still costs one error and one abort.
