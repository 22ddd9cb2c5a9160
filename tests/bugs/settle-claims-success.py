"""`submit` of a settlement prints "the disputes have ended" and exits 0, although no copy took it.

Promise: `submit` returns once the change is in force (docs/operate/operating.md).
Trigger: the range has no majority while `submit` runs, and the last node that lists the dispute then stops.
CONTROL=1: that node keeps running, and `submit` fails.
"""

import os
import signal
import subprocess
import time

from kit import BIN, Cluster, isolate, verdict
from kit_operators import draft, enrol, open_dispute

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="3s", balance_moves_per_minute=0, memory="128MiB") as c:
    reader = ["--key", c.dir / "keys/backup.key"]
    open_dispute(c, "balance", "n2", "n3")
    # It goes on answering, and starts too late to get a copy.
    c.enact("add", enrol(c, "node", "n4", "r4", 7104))
    proposal, _ = draft(c, "settle", c.ask("disputes", *reader)["disputes"][0]["id"], "--keep", "n1", *reader)
    c.stop(["n2"], signal.SIGKILL)
    c.start("n4")
    argv = [BIN / "countersign", "submit", proposal, "--dir", c.dir, *reader, "--within", "15s"]
    submit = c.spawn(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(4)
    if not os.environ.get("CONTROL"):
        c.stop(["n1"], signal.SIGTERM)
    said = submit.communicate()[0].strip()
    verdict(submit.returncode != 0, f"exit {submit.returncode}: {said}")
