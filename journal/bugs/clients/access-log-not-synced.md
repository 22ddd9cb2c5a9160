# A power cut could lose the lines of writes that took effect

**Found by** the review of the promises. [The access log](../../decisions/a-log-that-holds.md) had left it open for its cost.

**How it showed.** A write was sent once its line had reached the kernel. After the router's machine lost power, the write would be in the cluster and its line nowhere. No power was cut to show it.

**Fix.** If the log is a file, on standard error too, a logged write or a `DELRANGE` is held in its lane until its lines are synced. The log's own thread syncs, once for all the writes that wait, and no thread waits for it.
A file is also synced as it is rotated, and a new one's folder with its first sync. A write whose sync has failed never leaves, since a later sync that succeeds does not bring lost pages back. It gets `NOLOG` when its time is up.
Other lines cause no sync, so nodes' and approvers' logs are as they were.

**What the obvious fix would have cost.** Held writes were looked at only every 100 ms, so one client would have got ten writes a second. A thread now looks every millisecond while it holds any.

**Tests.** `a_line_counts_as_written_only_once_it_is_synced` and `a_line_whose_sync_has_failed_never_does`. They replace an expected failure that wanted a log on `/dev/null` refused, which would have refused pipes too.

**Cost.** With `--log-writes`, a sync and up to a millisecond for each round trip of writes.
