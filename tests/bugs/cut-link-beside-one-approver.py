"""One cut link stops all the ranges that its ends share, if exactly one approver is up.

Promise: reads, writes and elections need no approver while most live nodes hear each other (T12).
Trigger: three approvers are down, and the link between two nodes is cut.
Expected: the ranges serve from the third node and one end, as they do with two approvers up.
Happens: each end sees the other's claim at the one approver, neither withdraws, and nothing is served.
CONTROL=1: two approvers are down.
"""

import os
import time

from kit import isolate, verdict
from kit_cuts_lab import RANGES, CutCluster, failing

isolate()

with CutCluster() as c:
    ends = c.named(role="node")[:2]
    c.prepare_cuts(ends)
    time.sleep(6)
    c.stop(c.named(role="approver")[: 2 if os.environ.get("CONTROL") else 3])
    time.sleep(2)
    assert not failing(c, "SET", 1)
    c.cut(ends)
    time.sleep(10)
    stopped = failing(c, "SET", 2)
    verdict(not stopped, f"{stopped} of {RANGES} ranges take no write 10 s after the cut")
