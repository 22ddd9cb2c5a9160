"""Beside one node that its peers cannot reach, a drain never ends, and both honest coordinators are dismissed.

Promise: docs/operate/operating.md: a drain finishes. docs/operate/alerts.md: `coordinator-idle` means that feasible work was left undone.
Trigger: in a cluster of six, n1 loses its links to the other nodes, and n2 is drained. Four sound racks are left.
Expected: n2's copies go to those four, as they do when n1 is simply down (CONTROL=1).
Got: n1 still counts in the fair shares, so the four reach their caps, which a drain may not pass once the range has
skipped a node. Approvers go on counting such a move as feasible, since they look again only when its own range changes.
"""

import os
import time

from kit import Cluster, isolate, now, until, verdict

isolate()
with Cluster(nodes=6, racks=6, ranges=48, dead_after="4s", balance_moves_per_minute=0) as c:
    nodes = c.named(role="node")
    c.prepare_cuts(nodes)
    until(lambda: c.ask("status")["under_replicated"] == 0, 30, "whole")

    def copies() -> int:
        return int(next(it for it in c.ask("status")["nodes"] if it["name"] == "n2")["copies"])

    held = copies()
    if os.environ.get("CONTROL"):
        c.stop(["n1"])
    else:
        c.cut(*[("n1", other) for other in nodes if other != "n1"])
    c.enact("drain", "n2")
    start = now()
    while copies() and now() - start < float(os.environ.get("WAIT", 100)):
        time.sleep(1)
    blamed = sorted(it["culprit"] for it in c.ask("alerts") if it["kind"] == "coordinator-idle")
    print(c.cli("health").stdout)
    verdict(
        not copies() and not blamed,
        f"{now() - start:.0f} s into its drain (dead_after is 4 s), n2 has {copies()} of its {held} copies; called idle: {blamed}",
    )
