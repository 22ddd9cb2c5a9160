# A restore over a slow link never ends

**Found by** the independent test of slow links.

**How it shows.** At 10 Mbit/s, a restore of 24 MB sends about 160 MB, exits with 1 after two minutes, and leaves its keys closed. A backup fails likewise at 5 Mbit/s. Both end with `--parallel 1`.

**Cause.** The command's own router [floods the link](../clients/bulk-load-floods-router-link.md), and the command repeats each batch that failed after 200 ms.

**Tried, and not kept.** A window over all nodes in the router ended the restore in 38 s, but let one stuck node stop the requests for all others.

A limit in the commands themselves, which each failure halved and each prompt answer raised, ended the restore in 84 to 94 s in three runs, and the backup in two. It still sent over four times the data.
One range that was down could also hold up every other command, a lease's renewal among them, and no one had tested that. `--parallel 1` ends the restore in 25 s.

**Fix.** After a batch has failed, batches go one at a time, until 32 of them have each taken under 200 ms. On a slow link none does, so the flood never returns. Small commands take no turn.
In one run each, the restore ended in 68 s and sent 85 MB, and the backup in 99 s with 63 MB. The excess is likely the first flood, which has to drain once.

**Test.** The script of this name, and `after_a_failure_batches_go_one_at_a_time_and_small_commands_do_not`.
