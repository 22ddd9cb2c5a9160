"""A promotion that stops for want of an --allow ends following for good, and each later follower exits 0.

Promise: `standby follow` "runs until the cluster is promoted", and a failed command exits 1.
Trigger: a piece is missing from the archive. `promote` stops, and names the loss. Operators decline that, put the
piece back, keep the first cluster, and start the follower again.
Expected: it follows.
Happens: it exits 0 at once with "another `countersign standby` has taken this cluster over". None runs.
CONTROL=1: no promotion is tried.
"""

import os
import time

from kit import BIN, Cluster, isolate, verdict
from kit_feed import archive_all, make_standby, objects

isolate()

with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1) as source,
    Cluster(nodes=3, racks=3, ranges=2, port=6500, base_port=7500) as standby,
):
    options = make_standby(source, standby)
    assert source.conn()("SET", "last", os.urandom(100_000)) == b"OK"
    archive_all(source)
    piece = objects(source, "pieces")[-1]
    aside = piece.rename(source.scratch / "piece")
    if not os.environ.get("CONTROL"):
        assert "--allow loss-after" in standby.cli("standby", "promote", "--allow=unfenced", *options).stderr
    aside.rename(piece)
    follower = standby.spawn([BIN / "countersign", "standby", "follow", *options])
    time.sleep(5)
    verdict(follower.poll() is None, f"the follower's exit status is {follower.poll()}")
