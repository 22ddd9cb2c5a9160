"""On a file system that reports no size, a node takes no write at all.

Trigger: the data folders are on tmpfs with `size=0` (no limit), whose statvfs gives 0 blocks, as ramfs's does.
Expected: writes are taken, as by the last release.
Got: the room is 0, so an empty buffer counts as full, and every node is stalled for good.
CONTROL=1 gives the file systems a size.
"""

import os

from kit import Cluster, isolate, verdict
from kit_store import own_disk, problems, retry

isolate()
with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as c:
    for name in c.named(role="node"):
        own_disk(c, name, 200 if os.environ.get("CONTROL") else 0)
    reply = retry(c.conn(), "SET", "k", "v", secs=20)
    verdict(reply == b"OK", f"SET gives {reply}; health: {problems(c)}")
