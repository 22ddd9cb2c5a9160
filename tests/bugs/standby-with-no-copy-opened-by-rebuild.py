"""An empty rebuild of all a standby's ranges opens it to clients, unwarned.

Promise: docs/operate/feed.md: "`draft rebuild` stops if a range would begin open to clients, as one with no copy would."
Trigger: a standby of one range loses all its copies. Operators rebuild with `--allow empty`.
Happens: no slip `standby`. Clients read nil for a key that exists, and their writes are acknowledged.
CONTROL=1: one copy is left.
"""

import os

from kit import Cluster, Err, isolate, verdict
from kit_feed import make_standby
from kit_operators import fill, must, waits
from kit_operators_lab import SECOND, SMALL, rebuild

isolate()

with (
    Cluster(nodes=3, racks=3, ranges=1, feeders=1, memory="128MiB") as source,
    Cluster(nodes=6, racks=6, ranges=1, **SMALL, **SECOND) as c,
):
    lost = c.ask("locate", "{bob}")["voters"][1 if os.environ.get("CONTROL") else 0 :]
    fill(source.conn(), [("{bob}", 100)])
    make_standby(source, c)
    c.stop(lost)
    try:
        rebuild(c, lost, ["empty"])
    except RuntimeError as refusal:
        assert "is a standby" in str(refusal), refusal
        verdict(True, "the rebuild was refused, since this is a standby")
    must(waits(c, 40))
    replies = c.conn().pipe([("GET", "{bob}"), ("INCRBY", "{bob}", 5)])
    verdict(all(isinstance(reply, Err) for reply in replies), f"the standby answers {replies}")
