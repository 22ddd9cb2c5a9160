"""Once lost nodes have been replaced by new ones with the same names, `draft rebuild` cannot name the lost ones.

Promise: `draft rebuild` brings back the ranges that lost their majority (docs/operate/operating.md). It takes retired nodes too.
Trigger: two racks are lost, and each dead node is replaced (`draft replace n1 n1.toml`) under its old name and rack.
CONTROL=1: the successors get new names.
"""

import os
import shutil

from kit import Cluster, isolate, until, verdict
from kit_operators import enrol, fill, must, patiently, waits

isolate()
with Cluster(nodes=5, racks=5, ranges=16, memory="128MiB") as c:
    key = "key:00000000"
    fill(c.conn(), [(key, "v")])
    lost = c.ask("locate", key)["voters"][:2]
    racks = [c.processes[name]["rack"] for name in lost]
    c.stop(lost)
    must(waits(c, 40, "--dead", *lost))
    new = [f"n{20 + i}" if os.environ.get("CONTROL") else name for i, name in enumerate(lost)]
    for i, (name, successor, rack) in enumerate(zip(lost, new, racks)):
        shutil.rmtree(c.processes[name]["data_dir"])
        (c.dir / f"keys/{name}.key").unlink()
        c.enact("replace", name, enrol(c, "node", successor, rack, 7100 + i), allow=["majority"])
        c.start(successor)
    until(lambda: all(it["copies"] for it in c.ask("status")["nodes"]), 90, "copies on the successors")
    for names in (lost, ["--rack", racks[0], "--rack", racks[1]], []):
        try:
            c.enact("rebuild", *names)
            break
        except RuntimeError as error:
            print("draft rebuild", *names, "->", str(error).strip())
    reply = patiently(c, 15, "GET", key)
    verdict(reply == b"v", f"GET gives {reply!r}")
