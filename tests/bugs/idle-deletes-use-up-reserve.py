"""Deletes that free nothing use up the reserve of full disks, and the range then serves neither reads nor deletes.

Promise: on a nearly full disk "reads and plain deletes still work" (commands.md).
Trigger: every disk is nearly full, and a clean-up job is run again: `DELIFEQ key value` for rows that are gone.
Got: each is logged with its whole value, though it changes nothing. Disks run out, and their nodes wait for space.
CONTROL=1 sends `DEL key`. VALUE sets the size of a value, CLIENTS their number, and DEPTH that of a pipeline.
KEYS=1 sends plain `DEL`s of keys of that size in place of `DELIFEQ`.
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
DEPTH = int(os.environ.get("DEPTH", "1"))


def delete(key: bytes) -> tuple[object, ...]:
    if os.environ.get("CONTROL"):
        return ("DEL", key)
    return ("DEL", key + VALUE) if os.environ.get("KEYS") else ("DELIFEQ", key, VALUE)


with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="256MiB") as c:
    nodes = c.named(role="node")
    for name in nodes:
        own_disk(c, name, 400)
    for n in range(16):
        assert patiently(c, 20, "SET", f"row{n}", os.urandom(500_000)) == b"OK"
    for name in nodes:
        filler = Path(c.processes[name]["data_dir"]) / "filler"
        subprocess.run(["fallocate", "-l", f"{free(c, name) - 35}M", filler], check=True)
    until(lambda: len(full_nodes(c)) == 3, 20, "full disks")
    time.sleep(1)
    replies: collections.Counter[str] = collections.Counter()
    end = now() + 10

    def load(client: int) -> None:
        conn, commands = c.conn(), [delete(b"{gone%d}%d" % (client, n)) for n in range(DEPTH)]
        while now() < end:
            replies.update(it.split()[0] if isinstance(it, Err) else "ok" for it in conn.pipe(commands))

    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(load, range(CLIENTS)))
    read, deleted = patiently(c, 30, "EXISTS", "row1"), patiently(c, 15, "DEL", "row2")
    left = [free(c, name) for name in nodes]
    verdict(
        (read, deleted) == (1, 1),
        f"the load got {dict(replies)}; MiB free: {left}; EXISTS gives {read!r:.10}, and DEL {deleted!r:.10}",
    )
