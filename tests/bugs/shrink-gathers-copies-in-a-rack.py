"""On three racks, going from five copies to three leaves ranges with two of their three voters in one rack.

Promise: docs/trust/rules.md: one order takes the range all the way, "so the range outlasts any site at every step", and that
covers two voters that "would share a site or rack". A rack's loss stops no range.
Trigger: `draft limits --copies 3` on nine nodes in three racks, and then the loss of one rack, before later moves have spread the copies.
Expected: every key is writable.
CONTROL=1: the rack is lost after all moves have ended.
"""

import collections
import os
import time

from kit import Cluster, isolate, verdict
from kit_operators import fill, must, waits
from kit_operators_lab import SMALL, split_file

isolate()

tags = [f"{{t{number:02}}}" for number in range(36)]
with Cluster(
    nodes=9, racks=3, copies=5, split_keys=split_file(tags[1:]), repair_bytes_per_s="1MiB", **SMALL
) as c:
    fill(c.conn(), ((f"{tag}{number}", os.urandom(50_000)) for tag in tags for number in range(40)))
    racks = lambda: [
        sorted(c.processes[node]["rack"] for node in c.ask("locate", tag)["voters"]) for tag in tags
    ]
    c.enact("limits", "--copies", 3)
    time.sleep(1)
    if os.environ.get("CONTROL"):
        must(waits(c, 90))
    placed = racks()
    halves = collections.Counter(
        rack for own in placed for rack in set(own) if 2 * own.count(rack) >= len(own)
    )
    rack = max(("r1", "r2", "r3"), key=halves.__getitem__)
    c.stop(c.named(rack=rack))
    time.sleep(8)
    replies = c.conn().pipe([("SET", tag, 1) for tag in tags])
    stopped = [tag for tag, reply in zip(tags, replies) if reply != b"OK"]
    verdict(not stopped, f"{len(stopped)} of {len(tags)} ranges stop with {rack}")
