"""With the log's first blocks archived, a router that starts with no map needs most of the nodes to get one.

Promise: a router that starts serves every range that has a majority.
Trigger: the cluster is 40 days old, and its first blocks have been archived. Two of four nodes are down.
Expected: the new router reaches the log's head, from a checkpoint.
Got: it stays at block 0, since it cannot replay the log, and too few nodes confirm a checkpoint.
CONTROL=1: no node is down.
"""

import os
import re
import shutil
import signal
import tempfile
import time

from kit import Cluster, isolate, verdict
from kit_log import CONTROL, Dates, grow_log, holds_within, must

isolate()
with tempfile.TemporaryDirectory() as folder:
    dates = Dates(folder)
    dates.set("all", -40 * 86400)
    os.environ.update(dates.env("all"))
    with Cluster(nodes=4, racks=4, ranges=4, memory="128MiB") as c:
        grow_log(c, 70)
        dates.set("all", 0)
        grow_log(c, 2)
        for name in c.named(role="approver"):
            c.stop([name], signal.SIGTERM)
            files = ["--key", c.dir / f"keys/{name}.key", "--charter", c.dir / "charter"]
            where = ["--data-dir", c.dir / "data" / name, "--out", c.scratch / f"{name}.archive"]
            must(c.cli("archive", *files, *where, "--before", "30d"))
            c.start(name)
            time.sleep(1.5)
        for name in c.named(role="node"):  # In 40 days each has forgotten the old blocks.
            c.stop([name], signal.SIGTERM)
            c.start(name)
            time.sleep(1)
        c.stop(["router1", *([] if CONTROL else ["n1", "n2"])])
        shutil.rmtree(c.dir / "data/router1")
        c.start("router1")
        time.sleep(2)

        def height() -> int:
            return int(re.findall(r"log_height:(\d+)", c.conn()("INFO").decode())[0])

        verdict(holds_within(lambda: height() >= 70, 30), f"the new router is at block {height()}")
