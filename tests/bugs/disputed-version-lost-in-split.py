"""A copy that takes an image past a split gives up its version of a disputed row in the upper half, which
may be the only right one.

Promise: Every version of a disputed row is kept until operators settle it.
Trigger: a value is altered in B's memory while the third voter is lost, so a dispute opens between A and B,
and the range is repaired. A, which has the right value, is then away under a hold, and misses more than is
kept. The range splits below the row. A returns.
Expected: `disputes` still shows the right value.
Got: only the altered one is left, and an "absent" from the repaired copy, which never had a version.
CONTROL=1 splits above the row, which so stays in the lower half.
"""

import os
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, until, verdict
from kit_disputes import RIGHT, dispute_beside_absent_voter

isolate()
CONTROL = os.environ.get("CONTROL") == "1"

with Cluster(
    nodes=4,
    racks=4,
    ranges=1,
    dead_after="3s",
    range_bytes="4MiB",
    memory="128MiB",
    delete_after="5s",
    balance_moves_per_minute=0,
) as c:
    a, lost = dispute_beside_absent_voter(c)
    r, shown = c.conn(), lambda: c.cli("disputes").stdout
    voters = lambda: c.ask("locate", "pay")["voters"]
    c.enact("hold", lost, "--for", "0s")
    until(lambda: lost not in voters(), 40, "the repair")
    print(shown())
    c.enact("hold", a, "--for", "10m")
    c.stop([a], signal.SIGTERM)
    for _ in range(120):
        until(lambda: r("SET", "b", os.urandom(500_000)) == b"OK", 20, "a write")
    c.enact("split", "z" if CONTROL else "m")
    until(lambda: c.ask("status")["ranges"] == 2, 20, "the split")
    c.start(a)
    until(lambda: Path(c.processes[a]["log"]).read_text().count("image taken") >= 2, 40, "the images")
    time.sleep(10)
    print(shown())
    is_kept = RIGHT.decode() in shown()
    verdict(
        is_kept,
        f"the acknowledged value is {'still' if is_kept else 'no longer'} among the versions, though {a} never died",
    )
