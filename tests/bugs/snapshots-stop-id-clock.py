"""Short snapshots that are taken regularly nearly stop every range's clock, so ONCE ids do not expire. Takes
about 27 minutes.

Promise: ids do expire, and "Ids last up to two ticks longer, which is 3%".
Trigger: a snapshot is made, and dropped after 0.3 s, just more often than the clock ticks (keep_once / 128:
every 34 minutes by default).
Expected: with keep_once of 20 minutes, the id is gone after 20 minutes, a tick and a pass: under 22 minutes.
What happens: each snapshot draws a tick that is cut to 4 s, and the rest of the counted time is thrown away.
CONTROL=1: no snapshots.
"""

import os
import time

from kit import Cluster, Err, isolate, now, verdict

isolate()

KEEP = int(os.environ.get("KEEP_ONCE_S", 1200))
with Cluster(nodes=3, racks=3, ranges=1, keep_once=f"{KEEP}s", memory="128MiB") as c:
    conn, made = c.conn(), 0
    assert conn("ONCE", "first", "INCR", "count") == 1
    began = now()
    while now() - began < KEEP * 1.35:
        turn = now()
        if not os.environ.get("CONTROL") and not isinstance(token := conn("SNAPSHOT", "CREATE"), Err):
            time.sleep(0.3)
            conn("SNAPSHOT", "DROP", token)
            made += 1
        if conn("ONCE", "first", "INCR", "count") == 2:
            verdict(
                True,
                f"the id expired after {now() - began:.0f} s, with keep_once {KEEP} s and {made} snapshots",
            )
        time.sleep(max(0, turn + KEEP / 128 * 0.95 - now()))
    verdict(
        False,
        f"the id is still kept after {now() - began:.0f} s, with keep_once {KEEP} s and {made} snapshots",
    )
