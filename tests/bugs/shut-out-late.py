"""A node whose machine rebooted a second or more after the other voter failed serves within 2 s of its
start.

Trigger: an idle cluster of 60 nodes. One machine loses power, so it closes no link. GAP seconds later (1.1 by
default) six others reboot, each of which shares a range with it.
Expected: those ranges serve again at once, as with CONTROL=1, where the gap is 5 s. Happens: a node pings
each partner only every 25 ms times their number, and then waits 400 ms, so most have not shut the failed node
out yet. Their ranges give TRYAGAIN until it returns or operators vouch.
"""

import os
import shutil
import signal
import time

from kit import Cluster, isolate, until, verdict

isolate()
NODES, RANGES, GAP = 60, 1500, 5 if os.environ.get("CONTROL") else float(os.environ.get("GAP", 1.1))
with Cluster(nodes=NODES, racks=10, ranges=RANGES, dead_after="600s", memory="128MiB") as c:
    until(lambda: c.ask("status")["under_replicated"] == 0, 90, "whole")
    time.sleep(5)
    dark, rebooted = "n1", c.named(role="node", rack="r2")  # One rack, so no range has two of them.
    assert c.processes[dark]["rack"] != "r2"
    c.send([dark], signal.SIGSTOP)
    time.sleep(GAP)
    c.stop(rebooted)
    for name in rebooted:
        shutil.rmtree(c.dir / "run" / name, ignore_errors=True)
        c.start(name)
    time.sleep(15)
    status = c.ask("status")
    waiting = [node["name"] for node in status["nodes"] if node["stats"] and node["stats"]["unproved"]]
    verdict(
        status["without_majority"] == 0,
        f"gap {GAP} s: 15 s after the start {status['without_majority']} ranges have no majority; waiting: {waiting}",
    )
