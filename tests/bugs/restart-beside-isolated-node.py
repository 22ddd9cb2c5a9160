"""Beside a node that is cut off from the other nodes, one restart of a sound voter stops all their ranges.

Promise: beside a down voter, a node serves within 2 s after a clean stop (D15).
Trigger: X hears approvers but no node. Y and Z serve without it. Y is restarted.
Expected: Y and Z serve again.
Happens: Y never goes on without a peer that it has yet to hear and that approvers hear. X is never declared dead either.
CONTROL=1: X is cut off from the approvers too.
"""

import os
import signal
import time

from kit import isolate, until, verdict
from kit_cuts_lab import RANGES, CutCluster, failing

isolate()

with CutCluster(dead_after="5s") as c:
    x, y, z = nodes = c.named(role="node")
    c.prepare_cuts(nodes)
    time.sleep(6)
    others = [y, z] + (c.named(role="approver") if os.environ.get("CONTROL") else [])
    c.cut(*[(x, other) for other in others])
    time.sleep(3)
    until(lambda: not failing(c, "SET", 1), 20, "the ranges to serve without the node")
    c.stop([y], signal.SIGTERM)
    c.start(y, group=c.processes[y]["gid"])
    time.sleep(10)
    stopped = failing(c, "SET", 2)
    verdict(not stopped, f"{stopped} of {RANGES} ranges take no write 10 s after the restart")
