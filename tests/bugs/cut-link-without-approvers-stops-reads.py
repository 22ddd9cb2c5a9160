"""With the approvers down, one cut link stops reads for as long as it lasts, though writes go on.

Promise: reads, writes and elections need no approver while most live nodes hear each other (T12).
Trigger: no approver is up, the link between two nodes is cut, and clients write.
Expected: reads are served.
Happens: each end goes on without the other, and the router believes no read of a range that an end leads.
CONTROL=1: the approvers stay up.
"""

import os
import time

from kit import isolate, verdict
from kit_cuts_lab import RANGES, CutCluster, failing

isolate()

with CutCluster() as c:
    ends = c.named(role="node")[:2]
    c.prepare_cuts(ends)
    time.sleep(10)
    if not os.environ.get("CONTROL"):
        c.stop(c.named(role="approver"))
    time.sleep(2)
    assert not failing(c, "SET", 1)
    c.cut(ends)
    for _ in range(10):
        time.sleep(1)
        unwritten = failing(c, "SET", 2)
    unread = failing(c, "GET")
    verdict(not unread + unwritten, f"of {RANGES} ranges, {unread} refuse reads and {unwritten} writes")
