"""One missing piece at the archive's end keeps a standby from being promoted at all.

Promise: A standby's operators can promote it after an unplanned switch. It then lacks the last second or two.
Trigger: the first cluster is gone, and the archive lacks a piece of a beat that the standby has not begun. A
mirror that copies objects in any order can leave it so.
Expected: the promotion ends before that beat and warns, as it does at a gap, or names an --allow that lets it.
CONTROL=1: operators first delete the manifests from that beat on.
"""

import os
import re

from kit import Cluster, isolate, verdict
from kit_feed import archive_all, make_standby, objects

isolate()

with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1) as source,
    Cluster(nodes=3, racks=3, ranges=2, port=6500, base_port=7500) as standby,
):
    assert source.conn()("SET", "balance", 100) == b"OK"
    options = make_standby(source, standby)
    assert source.conn()("SET", "last", os.urandom(100_000)) == b"OK"
    archive_all(source)
    source.stop(list(source.processes))

    piece = objects(source, "pieces")[-1]
    piece.unlink()
    if os.environ.get("CONTROL"):
        for manifest in objects(source, "beats"):
            if manifest.name >= piece.name.partition("-")[0]:
                manifest.unlink()
    done = standby.cli("standby", "promote", *options)
    if advice := re.search(r"--allow [\w-]+", done.stderr):
        done = standby.cli("standby", "promote", *options, *advice[0].split())
    balance = standby.conn()("GET", "balance")
    verdict(balance == b"100", f"the promotion said {done.stdout + done.stderr!r}; GET gives {balance}")
