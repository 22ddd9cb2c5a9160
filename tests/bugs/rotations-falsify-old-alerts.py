"""Once rotations have filled the charter, true alerts are shown as false evidence.

Promise: docs/operate/alerts.md: an alert stays listed for good, and after a rotation its evidence falls to `attested`.
Trigger: a node reports `disk-old`. The charter comes to list 8,192 former keys, as after 17 rotations of every key
with 450 nodes. Idle nodes only make that quicker. The next rotations drop the key that signed the report.
Expected: the alert stays, as `attested`.
Happens: `alerts` calls its evidence false, and advises replacing honest approvers.
CONTROL=1: the node is rotated as often, but the charter lists few former keys.
"""

import os
import signal
import time

from kit import Cluster, isolate, until, verdict
from kit_stress_lab import add_idle_nodes, enact, new_keys

isolate()

with Cluster(nodes=4, racks=4, ranges=4, dead_after="1h", balance_moves_per_minute=0) as c:

    def evidence() -> list[object]:
        return [it["evidence"] for it in c.ask("alerts") if it["kind"] == "disk-old"]

    time.sleep(2)
    c.stop(["n1"])
    os.rename(c.processes["n1"]["data_dir"], c.scratch / "lost-disk")
    c.start("n1")
    until(evidence, 30, "the alert")

    idle, key = add_idle_nodes(c, 3_900), c.scratch / "next.key"
    for _ in range(0 if os.environ.get("CONTROL") else 3):
        enact(c, "rotate", "--keys", new_keys(c, idle))
    for _ in range(3):
        c.stop(["n1"], signal.SIGTERM)
        (c.scratch / "keys.txt").write_text(f"n1 {c.run('key', 'new', key)}\n")
        enact(c, "rotate", "--keys", c.scratch / "keys.txt")
        key.rename(c.dir / "keys/n1.key")
        c.start("n1")
        time.sleep(2)
    rotated = evidence()
    print(c.cli("alerts").stdout)
    for name in c.named(role="approver"):
        c.stop([name], signal.SIGTERM)
        c.start(name)
        time.sleep(3)
    restarted = evidence()
    print(c.cli("alerts").stdout)
    verdict(
        rotated == restarted == ["attested"],
        f"the alert's evidence is {rotated} after the rotations, and {restarted} after the approvers' restarts",
    )
