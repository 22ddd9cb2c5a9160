"""An approver that catches up reports an old offence as new, so an ended accusation falls on the culprit's
new key.

Promise: an alert is `ended` "once operators have replaced the culprit's key", and counts in `health` only
until then; a crash alone raises no accusation.

Trigger: a4 is down while the coordinators' keys sign illegal commands (`countersign-drill delete-range`).
Operators give both coordinators new keys, and the alerts end. 15 s later a4 starts again.

Expected: the alerts stay ended, and `health` is not critical.
What happens: a4 replays the old blocks and reports them with today's date. The alerts are no longer ended,
for good, and for 15 minutes `health` is critical and tells operators to revoke the honest new keys.

CONTROL=1 takes a4 down only after the new keys are in force.
"""

import signal
import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL, log, must, status

isolate()

with Cluster(nodes=6, racks=6, ranges=8, memory="256MiB") as c:
    offences = lambda: {
        alert["culprit"]: alert["ended"] for alert in c.ask("alerts") if alert["kind"] == "illegal-command"
    }
    until(lambda: status(c).get("log_height"), 20, "a first block")
    if not CONTROL:
        c.stop(["a4"], signal.SIGTERM)
    c.cli("delete-range", "--dir", c.dir, "--no-load", "--patience", "15s", program="countersign-drill")
    until(offences, 10, "the accusation")
    for name in ("c1", "c2"):
        key = c.scratch / f"{name}.next"
        c.stop([name], signal.SIGTERM)
        c.enact("rotate", name, "--to", must(c.cli("key", "new", key)).strip())
        key.rename(c.dir / f"keys/{name}.key")
        c.start(name)
    until(lambda: all(offences().values()), 10, "the end of the alerts")
    if CONTROL:
        c.stop(["a4"], signal.SIGTERM)
    time.sleep(15)
    log("before a4 is back: ended", offences(), "health", c.ask("health")["health"])
    c.start("a4")
    time.sleep(6)
    print(c.cli("health").stdout[:900])
    verdict(all(offences().values()), f"ended: {offences()}, health: {c.ask('health')['health']}")
