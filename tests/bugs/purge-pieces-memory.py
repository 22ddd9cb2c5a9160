""" "A node stays within a tenth of its --memory". Keys of up to 4 KiB are served.

Trigger: 40,000 tags with names of 2,000 bytes hold two small keys each. Clients delete one key of each tag
with DELRANGE.
Expected: no node of --memory 256MiB passes 282 MiB.
Got: about twice the setting. Each purge cuts a piece of a table in two, the manifest lists four keys for
every piece, and nothing counts or bounds the pieces. The manifest passes 100 MiB, and is built, encoded and
copied whole at every commit.
CONTROL=1 deletes the same keys with DEL.
"""

import os
import random
import time

from kit import Cluster, Conn, enc, isolate, now, verdict
from kit_store import mem, purger, retry

isolate()

with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB") as c:
    login, nodes, count = purger(c), c.named(role="node"), 40_000
    key = lambda number, end: "{%s%08d}%s" % ("x" * 2000, number, end)
    conns = [Conn(c.routers[0], *login) for _ in range(32)]
    for first in range(0, count, 500):
        commands = [
            ("MSET", key(n, "a"), os.urandom(300), key(n, "b"), os.urandom(300))
            for n in range(first, first + 500)
        ]
        assert all(
            reply == b"OK" or retry(conns[0], *words) == b"OK"
            for words, reply in zip(commands, conns[0].pipe(commands))
        )
    time.sleep(3)
    print("peak MiB after the load:", {name: mem(c, name) for name in nodes})
    order, manifest, start = random.sample(range(count), count), 0, now()
    for first in range(0, count, 32):
        for conn, n in zip(conns, order[first : first + 32]):
            conn.socket.sendall(
                enc("DEL", key(n, "a"))
                if os.environ.get("CONTROL")
                else enc("DELRANGE", key(n, "a"), key(n, "b"))
            )
        [conn.read() for conn in conns]
        manifest = max(manifest, os.path.getsize(c.processes["n1"]["data_dir"] + "/store/manifest") >> 20)
        if now() - start > 100:
            break
    time.sleep(12)
    peaks = {name: mem(c, name) for name in nodes}
    verdict(
        max(peaks.values()) <= 282,
        f"with --memory 256MiB the peaks were {peaks} MiB, and the manifest reached {manifest} MiB",
    )
