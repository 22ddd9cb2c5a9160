"""A drain takes away the only right version of a disputed row, if another voter was away when it began.

Promise: docs/trust/second-opinions.md: "The range's moves wait, apart from repairs, so that no drain takes a
version away."
Trigger: the third voter is down under a hold, and a value is altered in B's memory, so a dispute opens
between A and B. A, which has the right value, is drained. The third voter misses more than is kept, and
returns.
Expected: the drain waits, and `disputes` still shows the right value.
Got: the move ends, and only the altered value is left.
CONTROL=1 orders the drain once the third voter is back.
"""

import os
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
    a, away = dispute_beside_absent_voter(c)
    r, shown = c.conn(), lambda: c.cli("disputes").stdout
    voters = lambda: c.ask("locate", "pay")["voters"]
    print(shown())
    for _ in range(120):
        until(lambda: r("SET", "b", os.urandom(500_000)) == b"OK", 20, "a write")
    if not CONTROL:
        c.enact("drain", a)
        time.sleep(8)
    c.start(away)
    until(lambda: "image taken" in Path(c.processes[away]["log"]).read_text(), 40, "the image")
    if CONTROL:
        c.enact("drain", a)
    time.sleep(15)
    print(shown(), voters())
    is_kept = RIGHT.decode() in shown()
    verdict(
        is_kept,
        f"the acknowledged value is {'still' if is_kept else 'no longer'} among the versions, though {a} never died",
    )
