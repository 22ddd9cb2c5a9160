"""`health` leaves out a new alert if its reporter's date is behind.

Promise: an alert "counts in `health` until it has ended, or for 15 minutes after its last report".

Trigger: n1's date is an hour behind. It starts on an empty disk, and so reports `disk-old`. (Every alert that
one node raises, such as `writes-dropped` or `forged-write`, is dated in the same way.)

Expected: `health` lists `disk-old`, which was reported seconds ago.
What happens: `alerts` lists it as an hour old, and `health` says ok.

CONTROL=1 gives n1 the right date.
"""

import shutil
import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL, Dates, alerts, holds_within

isolate()

with Cluster(nodes=3, racks=3, ranges=4, memory="256MiB") as c:
    dates = Dates(c.scratch)
    assert c.conn()("SET", "a", 1) == b"OK"
    time.sleep(2)
    c.stop(["n1"])
    shutil.rmtree(c.dir / "data/n1")
    dates.set("n1", 0 if CONTROL else -3600)
    c.start("n1", env=dates.env("n1"))
    until(lambda: any(kind == "disk-old" for kind, *_ in alerts(c)), 20, "the alert")
    counted = holds_within(
        lambda: "disk-old" in [problem["code"] for problem in c.ask("health")["problems"]], 15
    )
    verdict(
        counted,
        f"health says: {c.ask('health')['health']}, {[problem['code'] for problem in c.ask('health')['problems']]}",
    )
