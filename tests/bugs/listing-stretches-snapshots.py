"""`SNAPSHOT LIST` makes open snapshots last several times as long as they should. Takes up to 5 minutes.

Promise: a snapshot lasts as given, and ends late by at most two rounds of turns to tick (40 s here).
Trigger: a monitor sends `SNAPSHOT LIST` every 10 s, on nodes that lead 1,000 ranges each. Limits are the
defaults.
Expected: a snapshot with EX 60 is gone within two minutes. Got: it is open after four, and LIST says that
it is younger than it is. Each LIST counts as a renewal, so each tick of 20 s is cut to 4 s.
CONTROL=1 only reads the snapshot with AT.
"""

import os
import time

from kit import Cluster, Err, isolate, now, verdict
from kit_store import retry

isolate()
LIFE_S, RANGES = 60, int(os.environ.get("RANGES", 3000))

with Cluster(nodes=3, racks=3, ranges=RANGES, memory="256MiB", dead_after="10m") as c:
    conn = c.conn()
    time.sleep(30)
    token = retry(conn, "SNAPSHOT", "CREATE", "EX", LIFE_S)
    assert not isinstance(token, Err), token
    began, listed = now(), None
    while now() - began < 4 * LIFE_S:
        if not os.environ.get("CONTROL"):
            listed = conn("SNAPSHOT", "LIST")
        for _ in range(10):
            if str(conn("AT", token, "GET", "a")).startswith("NOSNAPSHOT"):
                taken = now() - began
                verdict(taken < 2.5 * LIFE_S, f"a snapshot of {LIFE_S} s ended after {taken:.0f} s")
            time.sleep(1)
    verdict(False, f"a snapshot of {LIFE_S} s is open after {now() - began:.0f} s, and LIST says {listed}")
