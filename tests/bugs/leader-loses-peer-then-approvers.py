"""With three copies, one node whose links fail one after another stops the ranges that it leads, for good.

Promise: a range serves while at most one copy fails. Here n2 and n3 hear each other, the router and all approvers.
docs/operate/outages.md, "A cut link", lists the cases that stop, and this is none of them.
Trigger: the link between n1 and n3 is cut, and n1 goes on alone. Just after that, n1 is cut from the approvers too.
Expected: n2 and n3 serve within seconds.
Happens: n1 goes on leading, and can get no deposit held. Reads and writes of its ranges fail until a cut is mended.
CONTROL=1: five seconds pass between the two cuts, in which n1 hands its ranges over.
"""

import os
import time

from kit import isolate, now, until, verdict
from kit_cuts_lab import CutCluster, failing

isolate()

with CutCluster() as c:
    c.prepare_cuts(["n1", "n3"])
    time.sleep(2)
    c.cut(("n1", "n3"))
    until(lambda: not failing(c, "SET", 1), 20, "the failover")
    time.sleep(5 if os.environ.get("CONTROL") else 0)
    c.cut(("n1", "n3"), *[("n1", name) for name in c.named(role="approver")])
    start = now()
    while (writes := failing(c, "SET", 2)) and now() - start < float(os.environ.get("PATIENCE", 20)):
        pass
    verdict(
        not writes,
        f"after {now() - start:.0f} s, writes fail in {writes} ranges, and reads in {failing(c, 'GET')}",
    )
