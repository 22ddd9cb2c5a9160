"""A WATCH does not survive a move if the new copy comes to lead.

Promise: docs/use/commands.md says that a WATCH survives a move.
Trigger: in an idle cluster, one key of each range is watched, and a node is drained. Nothing is written.
Expected: every EXEC runs. Got: it aborts in each range that the move's destination now leads.
CONTROL=1 drains no node.
"""

import os
import time

from kit import Cluster, isolate, until, verdict

isolate()
with Cluster(nodes=5, racks=5, ranges=24, balance_moves_per_minute=0) as c:
    keys = [f"key:{i * 2**32 // 24 + 99999:08x}" for i in range(24)]
    r = c.conn()
    until(lambda: all(x == b"OK" for x in r.pipe([("SET", k, "v") for k in keys])), 30, "writes")
    time.sleep(3)
    before = {key: c.ask("locate", key)["voters"] for key in keys}
    watchers = {key: c.conn() for key in keys}
    until(lambda: all(watcher("WATCH", key) == b"OK" for key, watcher in watchers.items()), 1, "WATCH")
    if os.environ.get("CONTROL") != "1":
        c.enact("drain", "n1")
        until(lambda: c.ask("status")["nodes"][0]["copies"] == 0, 60, "the drain")
    time.sleep(6)
    after = {key: c.ask("locate", key) for key in keys}
    aborted = [
        key
        for key, watcher in watchers.items()
        if watcher.pipe([("MULTI",), ("SET", key, "w"), ("EXEC",)])[2] is None
    ]
    moved = [key for key in keys if after[key]["voters"] != before[key]]
    verdict(
        not aborted,
        f"{len(moved)} ranges moved, and {len(aborted)} EXECs aborted, {sum(after[key]['leader'] not in before[key] for key in aborted)} of them under a leader that is new to its range",
    )
