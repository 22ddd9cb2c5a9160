"""A site that is cut off from the other nodes stops reads of the sound sites, through any router that still hears it.

Promise: within 2 s of losing a site every range serves (R1, R10).
Trigger: s1's nodes and approver are cut off from all other nodes and approvers, under writes. The router hears everyone.
Expected: the two other sites serve reads and writes.
Happens: s1's nodes have each other's company and no approvers, so they go on too. Each side's leases call the other `Behind`,
and the router believes no read for as long as the cut lasts. Writes succeed.
CONTROL=1: the router is cut off from s1 too.
"""

import contextlib
import itertools
import os
import threading
import time

from kit import isolate, verdict
from kit_cuts_lab import RANGES, CutCluster, failing

isolate()

with CutCluster(nodes=6, racks=6, sites=3) as c:
    members = c.named(role="node") + c.named(role="approver")
    lost = [name for name in members if c.processes[name]["site"] == "s1"]
    rest = [name for name in members if name not in lost] + c.named(role="router") * ("CONTROL" in os.environ)
    c.prepare_cuts([*members, *c.named(role="router")])

    def write() -> None:
        conn = c.conn()
        with contextlib.suppress(OSError):
            while True:
                conn.pipe([("SET", f"k{at:02}y", 1) for at in range(RANGES)])

    for _ in range(4):
        threading.Thread(target=write, daemon=True).start()
    # The site's nodes share no range, and may ping each other only after a first outage.
    for attempt in range(1, 4):  # noqa: B007
        time.sleep(7)
        assert not failing(c, "GET")
        c.cut(*itertools.product(lost, rest))
        time.sleep(8)
        unwritten, unread = failing(c, "SET", 1), failing(c, "GET")
        if unread:
            break
        c.cut()
    verdict(
        not unread, f"8 s into cut {attempt}, of {RANGES} ranges {unread} refuse reads and {unwritten} writes"
    )
