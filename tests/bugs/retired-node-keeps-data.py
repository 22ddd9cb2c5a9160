"""A drained node that was not running when it was retired never erases its data, if its host has the current
charter file.

Promise: docs/operate/operating.md, "Retire a rack": "A drained node erases its data when it finds itself retired,
so start it once if it was not running." The same guide says to copy the charter file to every host, and its
`start` does so before every start.
Trigger: drain a node, wait, stop it, retire it, and start it once.
Expected: its log and its store are erased.
What happens: it exits with 1, as its key "is not in charter 2; fetch a newer charter file, or have operators
admit the key". The rows stay.
CONTROL=1: it is started with the charter file from before its retirement.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, verdict
from kit_operators import fill, must, waits
from kit_tables import readable

isolate()

with Cluster(nodes=4, racks=4, ranges=4) as c:
    fill(c.conn(), ((f"key:{i:02x}", "card 4111-1111-1111-1111") for i in range(256)))
    holding = lambda: [
        path.name
        for path in Path(c.processes["n1"]["data_dir"]).rglob("*")
        if path.is_file() and b"4111-1111" in readable(path)
    ]
    c.enact("drain", "n1")
    must(waits(c, 60))
    time.sleep(4)
    c.stop(["n1"], signal.SIGTERM)
    assert holding()
    shutil.copy(c.dir / "charter", c.scratch / "old-charter")
    c.enact("retire", "n1")
    if os.environ.get("CONTROL"):
        argv = c.processes["n1"]["argv"]
        argv[argv.index("--charter") + 1] = str(c.scratch / "old-charter")
    node = c.start("n1")
    time.sleep(8)
    print("exit status:", node.poll(), (c.scratch / "n1.stderr").read_text())
    verdict(not holding(), f"files that still hold clients' values: {holding()}")
