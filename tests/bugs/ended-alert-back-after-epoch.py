"""After an epoch, accusations that had ended stand again for good, against the culprits' honest new keys.

Promise: an alert is `ended` "once operators have replaced the culprit's key", and counts in `health` only
until then; losing approvers raises no accusation.
Trigger: the coordinators' keys sign illegal commands, and are replaced. The alerts end. 15 s later three
approvers are lost, and an epoch replaces them.
Expected: the alerts stay ended. Happens: they are not ended, and `health` is critical and tells operators to
treat the new keys as stolen.
CONTROL=1: only a4 is lost, and the epoch replaces only that.
"""

import os
import signal
import time

from kit import Cluster, isolate, until, verdict
from kit_operators import draft, enrol, must, waits

isolate()

with Cluster(nodes=6, racks=6, ranges=8, memory="128MiB") as c:
    offences = lambda: {
        it["culprit"]: it["ended"] for it in c.ask("alerts") if it["kind"] == "illegal-command"
    }
    must(waits(c, 30))
    c.cli("delete-range", "--dir", c.dir, "--no-load", "--patience", "15s", program="countersign-drill")
    until(offences, 10, "the accusation")
    for name in ("c1", "c2"):
        key = c.scratch / f"{name}.next"
        c.stop([name], signal.SIGTERM)
        c.enact("rotate", name, "--to", must(c.cli("key", "new", key)).strip())
        key.rename(c.dir / f"keys/{name}.key")
        c.start(name)
    until(lambda: all(offences().values()), 10, "the end of the alerts")
    time.sleep(15)
    gone = ["a4"] if os.environ.get("CONTROL") else ["a2", "a3", "a4"][int(os.environ.get("SPARED", "0")) :]
    c.stop(gone)
    new = {f"a{n}": enrol(c, "approver", f"a{n}", f"control{n}", 7100 + n) for n in range(5, 5 + len(gone))}
    must(c.cli("submit", draft(c, "epoch", "--retire", *gone, "--add", *new.values())[0]))
    for name in new:
        c.start(name)
    must(waits(c, 40))
    time.sleep(15)
    verdict(all(offences().values()), f"ended: {offences()}, health: {c.ask('health')['health']}")
