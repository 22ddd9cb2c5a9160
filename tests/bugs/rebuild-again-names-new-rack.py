"""The manual's "draft the same rebuild again" names the lost racks' new nodes, and advises stopping them.

Promise: docs/operate/operating.md: "When you are ready to restore its keys, draft the same rebuild again with
`--allow empty`", after its own `draft rebuild --rack ...`.
Trigger: three racks are lost and rebuilt around, and a range has no copy left. The racks get new nodes with new
names. Operators then draft the same rebuild again.
Expected: the lost range begins empty, and the new nodes are left alone, as they are if they have the old names.
Happens: "m0 is alive and holds 8 copies; drain it before retiring it, or stop it and wait until ... dead".
Stopping the three would lose further ranges. Nothing says to name the retired nodes instead.
CONTROL=1: the new nodes take the old nodes' names.
"""

import shutil

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL
from kit_operators import enrol, must, waits

isolate()
with Cluster(
    nodes=6, racks=6, ranges=16, dead_after="3s", memory="128MiB", balance_moves_per_minute=600
) as c:
    lost = c.ask("locate", "key:80")["voters"]
    racks = [c.processes[name]["rack"] for name in lost]
    named = [word for rack in racks for word in ("--rack", rack)]
    c.stop(lost)
    if waits(c, 8, "--dead", *lost).returncode:
        c.enact("waiver", *lost)
    must(waits(c, 30, "--dead", *lost))
    c.enact("rebuild", *named)
    for name in lost:
        shutil.rmtree(c.processes[name]["data_dir"])
        (c.dir / f"keys/{name}.key").unlink()
    new = lost if CONTROL else ["m0", "m1", "m2"]
    c.enact("add", *(enrol(c, "node", new[i], racks[i], 7100 + i) for i in range(3)), allow=["name", "names"])
    for name in new:
        c.start(name)
    has_copies = lambda node: node["state"] == "live" and node["copies"] > 0
    until(lambda: all(map(has_copies, c.ask("status")["nodes"])), 60, "copies on the new nodes")
    again = c.cli("draft", "rebuild", *named, "--allow", "empty")
    verdict(not again.returncode and "-> retired" not in again.stdout, again.stderr.strip())
