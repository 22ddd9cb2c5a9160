"""A snapshot command that is refused says how many ranges did not answer.

Trigger: two of six nodes are down, and with them some of 400 ranges. Four `SNAPSHOT CREATE`s are refused, and the router
goes on dropping what they may have left.
Got: those drops keep `SNAPSHOT LIST` from asking any range, so it blames all 400. CONTROL=1 makes no snapshots.
"""

import os
import re
import time

from kit import Cluster, Err, isolate, until, verdict

isolate()

with Cluster(nodes=6, racks=6, ranges=400, dead_after="10m", memory="128MiB") as c:
    conn = c.conn(timeout=60)
    until(lambda: conn("SNAPSHOT", "LIST") == [], 60, "every range serves")
    c.stop(c.named(role="node")[:2])
    time.sleep(8)

    def blamed() -> int:
        found = re.search(r"(\d+) of the ranges", conn("SNAPSHOT", "LIST"))
        assert found
        return int(found[1])

    down = min(blamed() for _ in range(2))
    for _ in range(0 if os.environ.get("CONTROL") else 4):
        assert isinstance(conn("SNAPSHOT", "CREATE"), Err)
    time.sleep(20)
    counts = [blamed() for _ in range(3)]
    verdict(max(counts) <= down, f"{down} ranges are down, and the refusals blamed {counts}")
