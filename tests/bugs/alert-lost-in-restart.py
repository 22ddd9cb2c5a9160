"""An alert that `alerts` has just listed is gone after all four approvers restart, even on SIGTERM.

Promise: "An alert stays listed for good."

Trigger: n1 starts on an empty disk, and reports `disk-old`. As soon as `alerts` lists that, all four
approvers get SIGTERM and start again. (A revoked router is left running, so that other reports keep coming,
as in any incident.) It tries each of three nodes in turn.

Expected: the alert is still listed.
What happens: approvers acknowledge a report up to a second before they save it, and save nothing when they
stop. The node does not send it again.

CONTROL=1 waits 3 s before the restart.
"""

import shutil
import signal
import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL, alerts, holds_within, must

isolate()

with Cluster(nodes=3, racks=3, ranges=4, memory="256MiB", routers=2) as c:
    assert c.conn()("SET", "a", 1) == b"OK"
    c.enact("revoke", "router2")
    approvers, lost = c.named(role="approver"), []
    for node in c.named(role="node"):
        must(c.cli("wait", "--within", "1m"))
        time.sleep(2)
        c.stop([node])
        shutil.rmtree(c.dir / "data" / node)
        c.start(node)
        listed = lambda: any(alert[:2] == ("disk-old", node) for alert in alerts(c))
        until(listed, 20, "the alert")
        time.sleep(3 if CONTROL else 0.05)
        c.stop(approvers, signal.SIGTERM)
        for name in approvers:
            c.start(name)
        time.sleep(2)
        if not holds_within(listed, 12):
            lost.append(node)
            break
    verdict(not lost, f"`disk-old` alerts that were listed, and are no longer: {lost}")
