"""A rebuild opens a standby's range to clients, unwarned, if none of its other ranges has a leader.

Promise: docs/operate/feed.md: "`draft rebuild` stops if a range would begin open to clients, as one with no copy would."
Trigger: a standby of two ranges loses all copies of one, and two of the other. Operators rebuild with `--allow empty`.
Expected: the rebuild is refused, or clients are still refused.
Happens: no slip `standby`. Clients read nil for a key that exists, and their writes are acknowledged.
CONTROL=1: the other range keeps two copies.
"""

import os
import time

from kit import Cluster, Err, isolate, verdict
from kit_feed import make_standby
from kit_operators import fill, must, waits
from kit_operators_lab import SECOND, SMALL, rebuild, split_file

isolate()

with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1, memory="128MiB") as source,
    Cluster(nodes=11, racks=11, split_keys=split_file(["{b}"]), **SMALL, **SECOND) as c,
):
    lost = c.ask("locate", "{bob}")["voters"]
    others = sorted(set(c.ask("locate", "{carol}")["voters"]) - set(lost))
    assert others
    fill(source.conn(), [("{carol}", 100), ("{bob}", 100)])
    make_standby(source, c)
    lost += [] if os.environ.get("CONTROL") else others[1:]
    c.stop(lost)
    try:
        rebuild(c, lost, ["empty"])
    except RuntimeError as refusal:
        assert "is a standby" in str(refusal), refusal
        verdict(True, "the rebuild was refused, since this is a standby")
    must(waits(c, 40))
    time.sleep(1)
    replies = c.conn().pipe([("GET", "{bob}"), ("INCRBY", "{bob}", 5), ("GET", "{carol}")])
    verdict(all(isinstance(reply, Err) for reply in replies), f"the standby answers {replies}")
