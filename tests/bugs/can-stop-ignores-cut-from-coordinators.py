"""`can-stop` lets an approver go although no coordinator would reach three. Repair then stops.

Promise: `can-stop` succeeds only if three approvers and a coordinator would be left (O1), so that the cluster goes on repairing.
Trigger: the coordinators are cut off from a1, which knows that. `health` lists nothing.
Happens: `can-stop a2` says "safe to stop". A node that is lost 3 s after that stop is not repaired while a2 is down.
CUT=c1 cuts only the acting coordinator, and that holds.
CONTROL=1: no cut.
"""

import os
import signal
import time

from kit import Cluster, isolate, now, verdict

isolate()

with Cluster(nodes=4, racks=4, ranges=4, memory="128MiB", dead_after="3s") as c:
    c.prepare_cuts(["c1", "c2"])
    if not os.environ.get("CONTROL"):
        c.cut(*[(name, "a1") for name in os.environ.get("CUT", "c1 c2").split()])
    time.sleep(8)
    acting = c.ask("status")["coordinator"]
    if c.cli("can-stop", "a2").returncode:
        verdict(True, "can-stop refuses")
    c.stop(["a2"], signal.SIGTERM)
    time.sleep(3)
    c.stop(["n4"])
    end = now() + 45
    while not (moves := c.ask("status")["moves_done"]) and now() < end:
        time.sleep(0.5)
    verdict(
        moves,
        f"{acting} acted, can-stop a2 succeeded, and {moves} copies of the lost node were repaired, {now() - end + 45:.0f} s on",
    )
