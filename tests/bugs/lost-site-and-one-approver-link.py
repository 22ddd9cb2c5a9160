"""Beside a lost site, one cut link between a node and an approver stops that node's ranges, until it is mended.

Promise: a range serves while one copy fails, and a site's loss needs no operator. No approver lies or stalls here.
Trigger: n1 and a1 are killed, as their site is. The ranges fail over. Then the link from n2 to a2 is cut.
Happens: n2 needs all three approvers that are left, and every read and write fails. 2f6aecbd served.
CONTROL=1: no link is cut.
"""

import os
import time

from kit import isolate, now, until, verdict
from kit_cuts_lab import CutCluster, failing

isolate()

with CutCluster(sites=3) as c:
    c.prepare_cuts(["n2"])
    time.sleep(2)
    c.stop(["n1", "a1"])
    until(lambda: not failing(c, "SET", 1), 20, "the failover")
    time.sleep(3)
    c.cut(*[] if os.environ.get("CONTROL") else [("n2", "a2")])
    time.sleep(3)
    start = now()
    while (writes := failing(c, "SET", 2)) and now() - start < 15:
        pass
    verdict(
        not writes,
        f"after {now() - start:.0f} s, writes fail in {writes} ranges, and reads in {failing(c, 'GET')}",
    )
