"""After a clean upgrade from 0.3.0, two cleanly stopped nodes do not serve while the third stays down.

Promise: docs/operate/outages.md: after a clean stop, a range serves "within 2 s of the start" although a voter is down. The
known issues name only a crash of 0.2.0 under load.
Trigger: the changelog's steps. Clients have stopped. The nodes get SIGTERM one after another, two seconds apart, as
from a loop over hosts, and then the rest. After the upgrade, the last node does not start.
Expected: the other two serve, as they do when 0.3.0 or this release is restarted in the same way.
Happens: every key gets TRYAGAIN. 0.3.0's new leaders log an entry with a time of their own after the first node has
gone, which that node can now take only from two holders. It takes `draft upgrade`, and then `draft vouch` for a
single source, to go on.
CONTROL=1: the nodes get SIGTERM together. TWICE=1: the first node starts once more, by itself, before the others.
"""

import os
import signal
import time
from pathlib import Path

from kit import BIN, OLD, Cluster, Err, isolate, verdict
from kit_operators import fill, patiently

isolate()

with Cluster(bin_dir=OLD, nodes=3, racks=3, ranges=3, memory="128MiB") as c:
    keys, nodes = [f"key:{number:02x}" for number in range(0, 256, 32)], c.named(role="node")
    fill(c.conn(), [(key, 1) for key in keys])
    time.sleep(2)
    for names in [nodes] if os.environ.get("CONTROL") else [[name] for name in nodes]:
        c.stop(names, signal.SIGTERM)
        time.sleep(2)
    c.stop([name for name in c.processes if c.runs(name)], signal.SIGTERM)
    c.bin = Path(os.environ.get("NEW", BIN))
    if os.environ.get("TWICE"):
        c.start(nodes[0])
        time.sleep(2)
        c.stop(nodes[:1], signal.SIGTERM)
    for name in c.processes:
        if name != nodes[-1]:
            c.start(name, *(["--run-dir", c.dir / "run" / name] if name in nodes and c.bin == BIN else []))

    time.sleep(10)
    patiently(c, 10, "PING")
    failed = [reply for reply in c.conn().pipe([("GET", key) for key in keys]) if isinstance(reply, Err)]
    print(*[line for line in c.cli("status").stdout.splitlines() if line.startswith("WAITING")], sep="\n")
    verdict(not failed, f"{len(failed)} of {len(keys)} keys fail: {failed[:1]}")
