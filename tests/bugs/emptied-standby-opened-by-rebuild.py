"""An empty rebuild opens a standby to clients, unwarned, if its nodes last ran on emptied disks.

Promise: docs/operate/feed.md: "`draft rebuild` stops if a range would begin open to clients, as one with no copy would."
Trigger: all voters of a standby of one range start on emptied disks. Operators stop them, and rebuild with `--allow empty`.
Happens: their last heartbeats tell of no standby, so there is no slip `standby`, and clients' writes are acknowledged.
CONTROL=1: the nodes do not start again.
"""

import os
import shutil
import time

from kit import Cluster, Err, isolate, until, verdict
from kit_feed import make_standby
from kit_operators import fill, must, waits
from kit_operators_lab import SECOND, SMALL, rebuild

isolate()

with (
    Cluster(nodes=3, racks=3, ranges=1, feeders=1, memory="128MiB") as source,
    Cluster(nodes=6, racks=6, ranges=1, **SMALL, **SECOND) as c,
):
    lost = c.ask("locate", "{bob}")["voters"]
    fill(source.conn(), [("{bob}", 100)])
    make_standby(source, c)
    stats = lambda: [node["stats"] for node in c.ask("status")["nodes"] if node["name"] in lost]
    until(lambda: all(it["follows"] for it in stats()), 30, "the heartbeats")
    c.stop(lost)
    if not os.environ.get("CONTROL"):
        for name in lost:
            shutil.rmtree(c.processes[name]["data_dir"])
            c.start(name)
        time.sleep(4)
        print([(it["copies"], it["follows"]) for it in stats()])
        c.stop(lost)
    try:
        rebuild(c, lost, ["empty"])
    except RuntimeError as refusal:
        assert "is a standby" in str(refusal), refusal
        verdict(True, "the rebuild was refused, since this is a standby")
    must(waits(c, 40))
    replies = c.conn().pipe([("GET", "{bob}"), ("INCRBY", "{bob}", 5)])
    verdict(all(isinstance(reply, Err) for reply in replies), f"the standby answers {replies}")
