# A stalled log got an honest coordinator reported

**Found by** `NODES=210 scripts/rack-loss` on one disk, which ended with `late-batch` against the coordinator. That alert's advice is to treat the key as stolen, unless the coordinator was paused. It was not: in the repair the whole cluster stood still for about 10 s, and we infer that the shared disk stalled.

**Cause.** A coordinator planned again after 2 s without a verdict. If the log had only been slow, approvers then held two batches of one number, and reported that. They also reported any batch that was not logged within 6 s, whoever was at fault. A test that stalls two approvers for 3 s shows the first, and for 8 s the second.

**Fix.** An approver's hints now say which batch it holds, and echo the time of the question. The coordinator plans again only if two approvers lacked its batch about 2 s after it was sent. Approvers keep a batch for as long as the log stands still. They say nothing of one that was legal, timely and next in turn, if the log has grown by at most a block since.

We first meant to go by when the hints arrive. But an approver that stalls in a sync sends its older answers afterwards, and those would look like proof that the batch was lost.

**A log that crawls.** The same run raised `coordinator-idle`, and the standby took over. Messages that take up to 1.5 s or more showed that in every case of `a_log_that_crawls_in_a_repair_does_not_blame_the_coordinator`, since approvers still answer each other and the log does not count as halted.

We first stopped the clock of neglect while a valid batch had waited over 2 s. That mended none of the five cases, probably since the coordinator's own round trip is just as slow. It would also have weakened [a limit](../../decisions/neglect-and-refusals.md) that must hold against a coordinator that slows the log itself.

So the turn passes as before, which harms no one. But an approver that has seen a block take over 2 s in the last 15 does not report it. Going only by the wait of the coordinator's own batch failed the first case. The cost is that a coordinator which can slow the log that much loses its turn with no alert of this kind. `audit` still lists the turn.
