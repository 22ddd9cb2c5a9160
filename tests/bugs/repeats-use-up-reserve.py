"""Repeats of ONCE writes use up the reserve of full disks, and the range then serves neither reads nor deletes.

Promise: a node whose disk is nearly full takes reads and deletes.
Trigger: every disk is nearly full, and clients send `ONCE id SET key value` again for writes that were made.
Expected: the first replies or DISKFULL, and reads and deletes go on.
Got: each repeat is logged with its whole value, though it changes nothing. A disk runs out, and its node waits for space.
CONTROL=1 runs the load again under new ids. VALUE sets the size of a value, and CLIENTS their number.
"""

import collections
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kit import Cluster, Err, isolate, now, until, verdict
from kit_operators import patiently
from kit_store import free, full_nodes, own_disk

isolate()
VALUE, CLIENTS = os.urandom(int(os.environ.get("VALUE", "500000"))), int(os.environ.get("CLIENTS", "8"))
AGAIN = "new" if os.environ.get("CONTROL") else "id"

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="256MiB") as c:
    nodes = c.named(role="node")
    for name in nodes:
        own_disk(c, name, 400)
    for n in range(16):
        assert patiently(c, 20, "ONCE", f"id{n}", "SET", f"row{n}", VALUE) == b"OK"
    for name in nodes:
        filler = Path(c.processes[name]["data_dir"]) / "filler"
        subprocess.run(["fallocate", "-l", f"{free(c, name) - 35}M", filler], check=True)
    until(lambda: len(full_nodes(c)) == 3, 20, "full disks")
    time.sleep(1)
    replies: collections.Counter[str] = collections.Counter()
    end = now() + float(os.environ.get("SECONDS_OF_LOAD", "10"))

    def load(client: int) -> None:
        conn, n = c.conn(), client % 16
        while now() < end:
            reply = conn("ONCE", f"{AGAIN}{n}", "SET", f"row{n}", VALUE)
            replies[reply.split()[0] if isinstance(reply, Err) else "ok"] += 1

    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(load, range(CLIENTS)))
    read, deleted = patiently(c, 15, "EXISTS", "row1"), patiently(c, 15, "DEL", "row2")
    left = [free(c, name) for name in nodes]
    verdict(
        (read, deleted) == (1, 1) and min(left) > 0,
        f"the load got {dict(replies)}; MiB free: {left}; EXISTS gives {read!r}, and DEL {deleted!r}",
    )
