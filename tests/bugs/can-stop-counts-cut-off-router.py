"""`can-stop` lets the only working router stop, although `status` shows that the other reaches no node.

Promise: `can-stop` tells "whether processes can be stopped without failing a request", and in the guide it
"succeeds once router3 can stand in".
Trigger: a firewall lets a router reach the approvers, and no node.
Expected: `can-stop router1` fails.
Happens: "safe to stop". Every request then fails.
CONTROL=1: no firewall.
"""

import os
import signal

from kit import Cluster, isolate, until, verdict
from kit_operators import fill, patiently

isolate()
with Cluster(nodes=3, racks=3, ranges=4, routers=2, memory="128MiB") as c:
    fill(c.conn(), [("balance", 70)])
    c.prepare_cuts(["router2"])
    if not os.environ.get("CONTROL"):
        c.cut(*(("router2", name) for name in c.named(role="node")))
        # The router tells the approvers only once a client has asked it.
        is_shown = lambda: c.cli("status").stdout.count("from router2") == 3
        until(lambda: patiently(c, 0, "GET", "balance", router=1) and is_shown(), 60, "status to show it")
    if c.cli("can-stop", "router1", "--within", "5s").returncode:
        verdict(True, "can-stop refuses")
    c.stop(["router1"], signal.SIGTERM)
    reply = patiently(c, 8, "GET", "balance", router=1)
    verdict(reply == b"70", f"can-stop said safe, and GET then gives {reply!r}")
