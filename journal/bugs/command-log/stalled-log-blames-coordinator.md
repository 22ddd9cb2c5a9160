# A stalled log got an honest coordinator reported

**Found by** `NODES=210 scripts/rack-loss` on one disk, which ended with `late-batch` against the coordinator. That alert's advice is to treat the key as stolen, unless the coordinator was paused. It was not: in the repair the whole cluster stood still for about 10 s, and we infer that the shared disk stalled.

**Cause.** A coordinator planned again after 2 s without a verdict. If the log had only been slow, approvers then held two batches of one number, and reported that. They also reported any batch that was not logged within 6 s, whoever was at fault. A test that stalls two approvers for 3 s shows the first, and for 8 s the second.

**Fix.** An approver's hints now say which batch it holds, and echo the time of the question. The coordinator plans again only if two approvers lacked its batch about 2 s after it was sent. Approvers keep a batch for as long as the log stands still. They say nothing of one that was legal, timely and next in turn, if the log has grown by at most a block since.

We first meant to go by when the hints arrive. But an approver that stalls in a sync sends its older answers afterwards, and those would look like proof that the batch was lost.

**Left.** The same run raised `coordinator-idle`, and the standby took over. A log that crawls for over 12 s still does that, since [the limit on neglect](../../decisions/neglect-and-refusals.md) must hold against a coordinator that slows the log itself. The test's stalls of up to 12 s do not raise it.
