"""`draft rebuild` takes a lost node's name or rack for its live successor, if the lost node has no copy left.

Promise: `draft rebuild --rack A --rack B` retires the lost nodes, and brings back their ranges (docs/operate/operating.md).
Trigger: two racks are lost, and each node is replaced under its old name. One of the lost nodes held no copy of a stopped range.
Expected: the rebuild leaves the successors alone.
Got: it retires a healthy successor with no --allow.
CONTROL=1: the successors get new names, and the rebuild names the lost nodes.
"""

import shutil
import time

from kit import Cluster, isolate, verdict
from kit_log import CONTROL
from kit_operators import enrol, fill, must, patiently, waits

isolate()
with Cluster(nodes=12, racks=4, ranges=1, memory="128MiB", balance_moves_per_minute=0) as c:
    fill(c.conn(), [("k", "v")])
    racks = [c.processes[name]["rack"] for name in c.ask("locate", "k")["voters"][:2]]
    lost = [name for rack in racks for name in c.named(role="node", rack=rack)]
    c.stop(lost)
    must(waits(c, 40, "--dead", *lost))
    new = [f"n{20 + i}" if CONTROL else name for i, name in enumerate(lost)]
    for i, (name, successor) in enumerate(zip(lost, new)):
        shutil.rmtree(c.processes[name]["data_dir"])
        (c.dir / f"keys/{name}.key").unlink()
        entry = enrol(c, "node", successor, c.processes[name]["rack"], 7100 + i)
        c.enact("replace", name, entry, allow=["majority"])
        c.start(successor)
    time.sleep(3)
    try:
        c.enact("rebuild", *lost)
    except RuntimeError as error:
        print(error)
    reply = patiently(c, 15, "GET", "k")
    retired = sorted(set(new) - {node["name"] for node in c.ask("status")["nodes"]})
    verdict(reply == b"v" and not retired, f"GET gives {reply!r}; successors that were retired: {retired}")
