"""With five copies and one node down, a leader that loses its links to the approvers stops its ranges for good.

Promise: five copies serve through two failed nodes. Here three sound voters hear each other, the router and all approvers.
Trigger: n4 is killed. Two seconds later n2 is cut from the approvers, and from no one else.
Expected: n2 hands its ranges over, and all serve within seconds. They do if the cut comes before the kill.
Happens: n2 goes on leading, but can get no deposit held for n4, so it passes nothing. Reads and writes of its ranges fail
until the cut is mended.
CONTROL=1: n2 is killed instead.
"""

import os
import time

from kit import isolate, now, until, verdict
from kit_cuts_lab import CutCluster, failing

isolate()

with CutCluster(nodes=5, racks=5, copies=5) as c:
    c.prepare_cuts(["n2"])
    leads = lambda: next(
        it["stats"] and it["stats"]["leaders"] for it in c.ask("status")["nodes"] if it["name"] == "n2"
    )
    until(leads, 30, "n2 leads")
    c.stop(["n4"])
    until(lambda: not failing(c, "SET", 1), 20, "the failover")
    time.sleep(2)
    if os.environ.get("CONTROL"):
        c.stop(["n2"])
    else:
        c.cut(*[("n2", name) for name in c.named(role="approver")])
    time.sleep(2)
    start = now()
    while (writes := failing(c, "SET", 2)) and now() - start < 20:
        pass
    verdict(
        not writes,
        f"after {now() - start:.0f} s, writes fail in {writes} ranges, and reads in {failing(c, 'GET')}",
    )
