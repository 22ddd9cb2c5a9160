"""After two lost disks, no vouch brings back a range whose third copy has missed a split.

Promise: docs/operate/outages.md, "Two lost disks": "sign `draft vouch`, which gives up any write that no copy has, and accepts
that copy as a single source".
Trigger: one voter is stopped while its range splits. The other two disks are then emptied, and all three nodes start.
Expected: after a vouch, both halves serve what the third copy has.
CONTROL=1: the range does not split.
"""

import os
import shutil
import signal
import time

from kit import Cluster, isolate, until, verdict
from kit_operators import patiently

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="128MiB") as c:
    assert all(patiently(c, 30, "SET", key, "saved") == b"OK" for key in "az")
    time.sleep(1.5)
    c.stop(["n3"], signal.SIGTERM)
    if not os.environ.get("CONTROL"):
        c.enact("split", "m")
        until(lambda: c.ask("status")["ranges"] == 2, 30, "the split")
    time.sleep(2)
    assert all(patiently(c, 30, "SET", key, "lost") == b"OK" for key in "az")
    time.sleep(1.5)
    c.stop(["n1", "n2"])
    for name in ("n1", "n2"):
        shutil.rmtree(c.processes[name]["data_dir"])
    for name in ("n1", "n2", "n3"):
        c.start(name)
    old = lambda: {name for it in c.ask("alerts") if it["kind"] == "disk-old" for name in it["reporters"]}
    until(lambda: old() >= {"n1", "n2"}, 30, "the reports of both lost disks")
    time.sleep(8)  # A vouch within 3 s works.
    status = c.ask("status")
    assert all(node["state"] == "live" for node in status["nodes"]), status
    assert status["without_majority"] == status["ranges"], "the ranges do not wait"
    replies, vouches = [], 0
    while replies != [b"saved"] * 2 and vouches < 3 and not c.cli("draft", "vouch").returncode:
        c.enact("vouch")
        vouches += 1
        replies = [patiently(c, 3, "GET", "a"), patiently(c, 0, "GET", "z")]
    verdict(replies == [b"saved"] * 2, f"after {vouches} vouches, GET gives {replies}")
