"""A node whose small file `log-space` is damaged amid purges is named in a `flood` alert.

Promise: an honest node is not reported for flooding, whatever befalls its disk.
Trigger: a job purges spans with long bounds, one by one. Meanwhile a node stops twice, and one bit of that file flips.
Expected: no such alert.
Got: `flood`, whose advice is to replace the node's key. It took its allowance for records to be full again, and the approvers
did not.
EMPTIED=1 empties the node's folder instead. CONTROL=1 only restarts it.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from kit import Cluster, Conn, isolate, verdict
from kit_operators import waits
from kit_store import purger

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    conn, folder = Conn(c.routers[0], *purger(c)), Path(c.processes["n1"]["data_dir"])
    for turn in range(3):
        if turn:
            c.stop(["n1"], signal.SIGTERM)
            if os.environ.get("EMPTIED"):
                shutil.rmtree(folder)
            elif not os.environ.get("CONTROL"):
                data = (file := folder / "files/log-space.file").read_bytes()
                file.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
            c.start("n1")
            waits(c, 30)
        for n in range(50):
            start = f"{turn}:{n:02}:" + "x" * 4_000
            conn("DELRANGE", start, start + "~")
        time.sleep(20)
    is_named = "flood" in c.cli("alerts").stdout
    verdict(not is_named, f"flood alert: {is_named}")
