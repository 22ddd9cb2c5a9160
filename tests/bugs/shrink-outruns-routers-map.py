"""Ranges that have just gone from five copies to three answer nothing beside one down node, while the log is stopped.

Promise: docs/operate/operating.md: "Losing a site that has two stops repairs and restarts, though not reads and writes."
docs/trust/rules.md: between three copies and five "the range outlasts any site at every step".
Trigger: `draft limits --copies 3`. While its orders are open, two approvers are lost, and then one node.
Expected: every key is writable.
Happens: a range is now two copies ahead of the map. Routers demand two followers' confirmations, and one follower is left.
CONTROL=1: the loss comes after the orders have ended.
"""

import os
import time

from kit import Cluster, isolate, until, verdict
from kit_operators import must, waits
from kit_operators_lab import SMALL, split_file

isolate()

tags = [f"{{t{number:03}}}" for number in range(200)]
with Cluster(nodes=9, racks=9, sites=3, copies=5, split_keys=split_file(tags[1:]), **SMALL) as c:
    client = c.conn()
    until(lambda: client.pipe([("SET", tag, 0) for tag in tags]) == [b"OK"] * len(tags), 30, "writes")
    time.sleep(3)
    c.enact("limits", "--copies", 3)
    if os.environ.get("CONTROL"):
        must(waits(c, 60))
    else:
        until(lambda: c.ask("status")["moves_open"], 20, "open orders")
    c.stop(["a3", "a4"])
    time.sleep(3)
    c.stop(["n1"])
    time.sleep(6)
    stopped = tags
    for _ in range(2):
        replies = client.pipe([("SET", tag, 1) for tag in stopped])
        stopped = [tag for tag, reply in zip(stopped, replies) if reply != b"OK"]
    verdict(not stopped, f"{len(stopped)} of {len(tags)} ranges take no write")
