"""A full follower with less room than the others is left behind, so the loss of another voter stops the range.

Promise: on a nearly full disk "reads and plain deletes still work" (commands.md), also with one voter down.
Trigger: all three disks are nearly full, one with less room (LEFT, in MiB). For 20 s clients send about 20 MB a second
of deletes that free nothing. After 10 s of rest, a voter with more room is killed.
Expected: the other two serve reads and deletes.
Got: the follower took its log at a sixteenth of its own free space for each checkpoint, while the others went on at
theirs. They did not keep what it missed, and it has no room for an image.
CONTROL=1 gives all three the same room.
"""

import collections
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kit import Cluster, Err, isolate, now, until, verdict
from kit_operators import fill, patiently
from kit_store import free, full_nodes, own_disk

isolate()
LEFT = "30,30,30" if os.environ.get("CONTROL") else os.environ.get("LEFT", "30,30,4")
VALUE = os.urandom(200_000)

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="256MiB") as c:
    nodes = c.named(role="node")
    for name in nodes:
        own_disk(c, name, 300)
    fill(c.conn(), [(f"row{n}", os.urandom(1000)) for n in range(20_000)])
    time.sleep(2)
    for name, left in zip(nodes, map(int, LEFT.split(","))):
        filler = Path(c.processes[name]["data_dir"]) / "filler"
        subprocess.run(["fallocate", "-l", f"{free(c, name) - left}M", filler], check=True)
    until(lambda: len(full_nodes(c)) == 3, 20, "full disks")
    time.sleep(1)
    print("MiB free:", [free(c, name) for name in nodes])
    replies: collections.Counter[str] = collections.Counter()
    end = now() + 20

    def load(client: int) -> None:
        conn = c.conn()
        while (start := now()) < end:
            reply = conn("DELIFEQ", f"gone{client}", VALUE)
            replies[reply.split()[0] if isinstance(reply, Err) else "ok"] += 1
            time.sleep(max(0, start + 0.08 - now()))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(load, range(8)))
    time.sleep(10)
    c.stop([nodes[1]])
    read, deleted = patiently(c, 15, "EXISTS", "row1"), patiently(c, 5, "DEL", "row2")
    left_now = [free(c, name) for name in nodes]
    verdict(
        (read, deleted) == (1, 1),
        f"the load got {dict(replies)}; MiB free: {left_now}; EXISTS gives {read!r:.10}, and DEL {deleted!r:.10}",
    )
