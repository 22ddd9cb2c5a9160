"""A standby with nearly full disks cannot be promoted, though it has every write.

Promise: A nearly full node accepts reads and deletes, and a standby can be promoted once the first cluster is gone.
Trigger: the standby has replayed the whole archive. Its disks are then nearly full, and the first cluster is lost.
Expected: the promotion, which has no data to add, opens the keys, so that clients can read and delete.
Happens: it fails with "only reads and deletes are accepted". The keys stay closed to both, so nothing can free space.
CONTROL=1: the disks have room.
"""

import os
import subprocess

from kit import Cluster, isolate, until, verdict
from kit_feed import make_standby
from kit_store import free, full_nodes, own_disk

isolate()

with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1) as source,
    Cluster(nodes=3, racks=3, ranges=2, port=6500, base_port=7500) as standby,
):
    nodes = standby.named(role="node")
    for node in nodes:
        own_disk(standby, node, 200)
    assert source.conn()("SET", "balance", 100) == b"OK"
    options = make_standby(source, standby)
    source.stop(list(source.processes))
    if not os.environ.get("CONTROL"):
        for node in nodes:
            filler = standby.processes[node]["data_dir"] + "/filler"
            subprocess.run(["fallocate", "-l", f"{free(standby, node) - 18}M", filler], check=True)
        until(lambda: len(full_nodes(standby)) == 3, 30, "full disks")
    done = standby.cli("standby", "promote", *options)
    balance = standby.conn()("GET", "balance")
    verdict(balance == b"100", f"the promotion said {done.stdout + done.stderr!r}; GET gives {balance}")
