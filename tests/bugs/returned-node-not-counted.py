"""While the approvers are down, a node that has returned does not count as heard, so two of three nodes stop serving.

Promise: reads, writes and elections go on with every coordinator and approver down.
Trigger: n1 is away for long enough to be declared dead. The approvers go down. n1 returns and catches up, and later
n2 is lost.
Expected: n1 and n3, which are most of the nodes and a majority of every range, go on serving.
Got: they serve for `dead_after` (30 s at most), and then n3 takes itself for cut off, until n2 or the approvers return.
CONTROL=1 has n1 return before the approvers go down.
"""

import os
import signal
import time

from kit import Cluster, isolate, until, verdict
from kit_operators import patiently
from kit_store import loglines

isolate()
with Cluster(nodes=3, racks=3, ranges=2, dead_after="5s") as c:

    def state() -> str:
        return str(next(node["state"] for node in c.ask("status")["nodes"] if node["name"] == "n1"))

    assert patiently(c, 10, "SET", "k", 1) == b"OK"
    c.stop(["n1"], signal.SIGTERM)
    until(lambda: state() == "dead", 30, "the death")
    time.sleep(1)
    if os.environ.get("CONTROL"):
        c.start("n1")
        until(lambda: state() == "live", 30, "the revival")
        time.sleep(1)
    c.stop(c.named(role="approver"))
    if not os.environ.get("CONTROL"):
        c.start("n1")
    time.sleep(8)
    assert patiently(c, 10, "SET", "k", 2) == b"OK"
    c.stop(["n2"])
    print("at once:", patiently(c, 2, "SET", "k", 3))
    time.sleep(8)
    reply = patiently(c, 10, "GET", "k")
    print(*loglines(c, "n3")[-1:])
    verdict(reply == b"3", f"8 s after n2 was lost, GET gives {reply!r}")
