"""A drained node that is killed or powered off as soon as `wait` ends never erases its data.

Promise: docs/operate/operating.md ("so start it once if it was not running").
Trigger: drain, wait, SIGKILL, retire, start once.
What happens: it exits with 1, as "its own map does not show it drained"; a retired node cannot fetch the
blocks that it lacks.
CONTROL=1: it is killed 4 s later.
"""

import os
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, verdict
from kit_operators import fill, must, waits
from kit_tables import readable

isolate()

CONTROL = os.environ.get("CONTROL")

with Cluster(nodes=4, racks=4, ranges=4) as c:
    fill(c.conn(), ((f"key:{i:02x}", "card 4111-1111-1111-1111") for i in range(256)))
    holding = lambda: [
        path.name
        for path in Path(c.processes["n1"]["data_dir"]).rglob("*")
        if path.is_file() and b"4111-1111" in readable(path)
    ]
    c.enact("drain", "n1")
    must(waits(c, 60))
    time.sleep(4 if CONTROL else 0)
    c.stop(["n1"], signal.SIGKILL)
    assert holding()
    c.enact("retire", "n1")
    node = c.start("n1")
    time.sleep(8)
    print("exit status:", node.poll(), (c.scratch / "n1.stderr").read_text())
    verdict(not holding(), f"files that still hold clients' values: {holding()}")
