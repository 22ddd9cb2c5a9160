"""A range that absorbs a neighbour every so often never ticks, so its ONCE ids do not expire. Takes 18
minutes.

Promise: ids do expire.
Trigger: the lowest range absorbs its neighbour a little more often than its clock ticks (keep_once / 128,
which is every 34 minutes by default), as when old days of a ledger are purged and merge one after another.
Expected: with keep_once of 10 minutes, the id is gone after about 11, as that of a range that takes no part
is.
Got: it is still kept at 18 minutes. CONTROL=1: no merges.
"""

import os
import tempfile
import time

from kit import Cluster, isolate, now, verdict

isolate()
KEEP = int(os.environ.get("KEEP_ONCE_S", 600))
EDGES = [f"m{n:04}" for n in range(330)]

with tempfile.NamedTemporaryFile("w") as edges:
    print(*EDGES, "y", sep="\n", file=edges, flush=True)
    with Cluster(nodes=3, racks=3, split_keys=edges.name, keep_once=f"{KEEP}s", memory="128MiB") as c:
        conn, bystander = c.conn(), None
        time.sleep(8)
        assert conn("ONCE", "first", "INCR", "a") == conn("ONCE", "first", "INCR", "z") == 1
        began = now()
        for edge in EDGES:
            turn = now()
            if not os.environ.get("CONTROL"):
                c.enact("merge", edge)
            if bystander is None and conn("ONCE", "first", "INCR", "z") == 2:
                bystander = round(now() - began)
            if conn("ONCE", "first", "INCR", "a") == 2:
                verdict(True, f"the id expired after {now() - began:.0f} s, with keep_once {KEEP} s")
            if edge.endswith("0"):
                print(f"{now() - began:.0f} s: {c.ask('status')['merges_done']} merges", flush=True)
            time.sleep(max(0, turn + KEEP / 180 - now()))
        verdict(
            False,
            f"the id is still kept after {now() - began:.0f} s, with keep_once {KEEP} s and "
            f"{c.ask('status')['merges_done']} merges; another range's went after {bystander} s",
        )
