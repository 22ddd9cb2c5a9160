"""`can-stop` lets the only working router stop, if no client has yet asked the other, which reaches no node.

Promise: `can-stop` tells "whether processes can be stopped without failing a request".
Trigger: a firewall lets an idle router reach the approvers, and no node.
Expected: `can-stop router1` fails.
Happens: "safe to stop", since the router tells approvers nothing before its first request.
"""

import time

from kit import Cluster, isolate, verdict

isolate()
with Cluster(nodes=3, racks=3, ranges=4, routers=2, memory="128MiB") as c:
    c.prepare_cuts(["router2"])
    c.cut(*(("router2", name) for name in c.named(role="node")))
    time.sleep(10)
    said = c.cli("can-stop", "router1")
    verdict(said.returncode != 0, (said.stdout + said.stderr).strip())
