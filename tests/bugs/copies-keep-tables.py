""" "A node stays within a tenth of its --memory", apart from "some KiB" for each copy.

Trigger: a node has 1,200 copies, as in a cluster of 180,000 ranges on 450 nodes. A bulk load sends each range
one MSET of 5,000 small keys, which has about 110 KB. One command is under way at a time.
Expected: no node of --memory 256MiB passes 282 MiB.
Got: about 340 MiB, which an idle node keeps until it restarts. Each copy's index of unapplied writes keeps
the size of the largest command that it has ever had, which is about 200 KiB here.
CONTROL=1 writes the same keys in MSETs of 250.
"""

import os
import tempfile
import time
from pathlib import Path

from kit import Cluster, isolate, verdict
from kit_store import mem

isolate()

RANGES, EACH = 1200, 250 if os.environ.get("CONTROL") else 5000
splits = Path(tempfile.mkstemp()[1])
splits.write_text("".join("{%04d}\n" % tag for tag in range(1, RANGES)))
with Cluster(nodes=3, racks=3, split_keys=splits, memory="256MiB") as c:
    splits.unlink()
    r, nodes = c.conn(), c.named(role="node")
    body = [
        b"".join(b"$10\r\n{TTTT}%04d\r\n$1\r\nv\r\n" % n for n in range(first, first + EACH))
        for first in range(0, 5000, EACH)
    ]
    for pairs in body:
        for first in range(0, RANGES, len(body)):
            tags = list(range(first, first + len(body)))
            while tags:
                r.socket.sendall(
                    b"".join(
                        b"*%d\r\n$4\r\nMSET\r\n" % (2 * EACH + 1) + pairs.replace(b"TTTT", b"%04d" % tag)
                        for tag in tags
                    )
                )
                tags = [tag for tag in tags if r.read() != b"OK"]
    time.sleep(10)
    resident = {name: mem(c, name, "VmRSS") for name in nodes}
    verdict(max(resident.values()) <= 282, f"idle for 10 s, nodes of --memory 256MiB hold {resident} MiB")
