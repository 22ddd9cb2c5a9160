"""A feed that was begun on the earlier release takes another cluster's id, and XRANGE does so on any feed.

Promise: Each cluster counts beats from a large number of its own, so another cluster's id gets an error.
Trigger: two clusters, such as a first one and its standby, ran feeders before the upgrade. Each is asked for what follows the
other's last id. COUNTERSIGN_FORMAT_6 names the folder of the earlier release's programs.
Happens: the upgrade leaps from a small beat to the cluster's large one, and every id between passes for its own. So the
cluster with the larger number answers XREAD with all since its upgrade. The other answers XRANGE with an empty list.
CONTROL=1: both feeds begin on this release, and only XREAD is used.
"""

import os
from pathlib import Path

from kit import BIN, Cluster, Conn, Err, isolate, until, verdict
from kit_feed import archive_all, feed_address
from kit_feed_lab import Follower
from kit_store_lab import upgrade

isolate()
CONTROL = bool(os.environ.get("CONTROL"))
FIRST = BIN if CONTROL else Path(os.environ["COUNTERSIGN_FORMAT_6"])

with (
    Cluster(FIRST, nodes=3, racks=3, feeders=1) as one,
    Cluster(FIRST, nodes=3, racks=3, feeders=1, port=6500, base_port=7500) as other,
):
    ids, passed = [], []
    for c in (one, other):
        archive_all(c)
        upgrade(c, encrypt=False)
        consumer = Follower(c, feed_address(c))
        until(lambda: c.conn()("SET", "upgraded", 1) == b"OK" and consumer.has("upgraded"), 40, "the feed")
        ids.append(consumer.last)
    for c, foreign in zip((other, one), ids):
        reader = Conn(feed_address(c), c.password)
        asks = [
            ("XREAD", "COUNT", 1, "STREAMS", "feed:", foreign),
            ("XRANGE", "feed:", f"({foreign}", "+", "COUNT", 1),
        ]
        passed += [(ask, reply) for ask in asks[: 2 - CONTROL] if not isinstance(reply := reader(*ask), Err)]
    verdict(not passed, f"another cluster's id got no error from {passed}")
