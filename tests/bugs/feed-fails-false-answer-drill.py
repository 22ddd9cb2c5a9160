"""The drill `false-answer` fails on any sound cluster that has a feeder.

Promise: docs/trust/drills.md. A drill exits 0 if nothing harmful took effect and each refusal was reported.
Trigger: `countersign dev --feeders 1`, and then `countersign-drill false-answer`.
Expected: it exits 0.
Happens: it exits 1, and says that a leader's false reply to a write "was not reported". With the feed on, a write's
reply is `DoneAt`, which the drill passes on unchanged. So it never tells the lie, and blames the cluster.
CONTROL=1: no feeder.
"""

import os

from kit import Cluster, isolate, verdict
from kit_feed import archive_all

isolate()

FEEDERS = 0 if os.environ.get("CONTROL") else 1

with Cluster(nodes=6, racks=6, ranges=8, feeders=FEEDERS) as c:
    if FEEDERS:
        archive_all(c)
    done = c.cli("false-answer", "--dir", c.dir, program="countersign-drill", timeout=100)
    print(done.stdout + done.stderr)
    assert done.returncode in (0, 1), "the drill could not begin"
    verdict(done.returncode == 0, f"the drill exited with {done.returncode}")
