"""A snapshot command that is refused says how many ranges did not answer.

Trigger: three of six nodes are down, and with them half of 400 ranges. A client repeats `SNAPSHOT CREATE` at once on TRYAGAIN.
Got: later refusals blame up to all 400, and name a sound range. CONTROL=1 waits 12 s before each repeat.
"""

import os
import re
import time

from kit import Cluster, isolate, until, verdict

isolate()

with Cluster(nodes=6, racks=6, ranges=400, dead_after="10m", memory="128MiB") as c:
    conn = c.conn(timeout=60)
    until(lambda: conn("SNAPSHOT", "LIST") == [], 60, "every range serves")
    c.stop(c.named(role="node")[:3])
    time.sleep(8)

    def blamed(verb: str) -> int:
        found = re.search(r"(\d+) of the ranges", conn("SNAPSHOT", verb))
        assert found
        return int(found[1])

    down, counts = min(blamed("LIST") for _ in range(2)), []
    for _ in range(5):
        time.sleep(12 if os.environ.get("CONTROL") else 0)
        counts.append(blamed("CREATE"))
    verdict(max(counts) <= down, f"{down} ranges are down, and the refusals blamed {counts}")
