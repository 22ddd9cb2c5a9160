"""Accusations that are in the command log vanish from `alerts` once each approver has had a new disk.

Promise: "An alert stays listed for good. It counts in `health` until it has ended, or for 15 minutes after
its last report" (docs/operate/alerts.md).

Trigger: a coordinator's illegal command raises `illegal-command` (by `countersign-drill delete-range`), and a
node reports `disk-old`. The log grows by 70 blocks. Then the approvers get an empty disk, one at a time: each
only after `can-stop`, and after `audit` has found that the one before holds the whole log again.

Expected: both alerts are still listed, and `health` is still critical.
What happens: `alerts` is empty and `health` is ok, although the log holds the accusation and the node still
runs.

CONTROL=1 restarts the approvers in the same way, with their disks.
"""

import shutil
import signal
import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL, alerts, grow_log, holds_within, log, must

isolate()

with Cluster(nodes=6, racks=6, ranges=8, memory="256MiB") as c:
    must(c.cli("delete-range", "--dir", c.dir, "--no-load", program="countersign-drill"))
    c.stop(["n1"])
    shutil.rmtree(c.dir / "data/n1")
    c.start("n1")
    listed = lambda: {
        (kind, culprit) for kind, culprit, *_ in alerts(c) if kind in ("illegal-command", "disk-old")
    }
    until(lambda: {("illegal-command", "c1"), ("disk-old", "n1")} <= listed(), 20, "the alerts")
    before = listed()
    grow_log(c, 70)
    for name in [
        *c.named(role="node"),
        "router1",
    ]:  # As in an older cluster, no node remembers the first blocks.
        c.stop([name], signal.SIGTERM)
        c.start(name)
        time.sleep(1)
    for name in c.named(role="approver"):
        must(c.cli("can-stop", name, "--within", "1m"))
        c.stop([name], signal.SIGTERM)
        if not CONTROL:
            shutil.rmtree(c.dir / "data" / name)
        c.start(name)
        time.sleep(5)
        until(lambda: (audit := c.cli("audit")).returncode == 0 and not audit.stderr, 30, "the whole log")
        log(f"after {name}:", sorted(listed()), "health:", c.ask("health")["health"])
    holds_within(lambda: before <= listed(), 15)
    verdict(before <= listed(), f"alerts that are no longer listed: {sorted(before - listed())}")
