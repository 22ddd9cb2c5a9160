"""A node stays within a tenth of its --memory as it replays its log.

Trigger: nodes of 4 GiB take 140 MB of writes, are killed, and start again with --memory 128MiB.
Expected: no node passes 140 MiB.
Got: the log since the last checkpoint was sized for the old setting, and all its entries and rows are held at once.
CONTROL=1 gives the nodes 128 MiB from the beginning.
"""

import os

from kit import Cluster, isolate, verdict
from kit_store import mem, retry

isolate()

MEMORY = 128
with Cluster(nodes=3, racks=3, ranges=1, memory=f"{MEMORY}MiB" if os.environ.get("CONTROL") else "4GiB") as c:
    r, nodes = c.conn(), c.named(role="node")
    for number in range(1400):
        assert retry(r, "SET", f"key:{number}", os.urandom(100_000)) == b"OK"
    c.stop(nodes)
    for name in nodes:
        argv = c.processes[name]["argv"]
        argv[argv.index("--memory") + 1] = f"{MEMORY}MiB"
        c.start(name)
    assert retry(r, "SET", "after", "1") == b"OK"
    peaks = {name: mem(c, name) for name in nodes}
    verdict(
        max(peaks.values()) <= MEMORY * 1.1, f"with --memory {MEMORY}MiB the nodes' peaks were {peaks} MiB"
    )
