"""In a cluster with a few old accusations, a new approver is reported for `flood` without end, and its
blocks are refused.

Promise: an approver can be replaced; a notice that "repeats with no such cause" means that the named key is
stolen (docs/operate/alerts.md); "a quiet log gets an empty block every 5 s".

Trigger: some drills have left accusations, which the log holds. The log grows by 70 blocks. Operators replace
a1 by a5.

Expected: a5 takes part like any other, and a quiet cluster raises no further report.
What happens: a5 does not know that those accusations are logged, and puts them all in each block that it
proposes. The others refuse every such block and report a5 for `flood`, again and again.

CONTROL=1 runs no drills.
"""

import signal
import time

from kit import Cluster, isolate, verdict
from kit_log import CONTROL, alerts, enrol_approver, grow_log, log, status

isolate()

with Cluster(nodes=6, racks=6, ranges=8, memory="256MiB") as c:
    for drill in [] if CONTROL else ["delete-range", "false-death", "unsigned-amendment", "forked-log"]:
        c.cli(drill, "--dir", c.dir, "--no-load", "--patience", "15s", program="countersign-drill")
    log(
        "accusations:",
        [(alert["kind"], alert["culprit"]) for alert in c.ask("alerts") if alert["accusation"]],
    )
    grow_log(c, 70)
    for name in [
        *c.named(role="node"),
        "router1",
    ]:  # As in an older cluster, no node remembers the first blocks.
        c.stop([name], signal.SIGTERM)
        c.start(name)
        time.sleep(1)
    c.enact("replace", "a1", enrol_approver(c, "a5"))
    c.stop(["a1"], signal.SIGTERM)
    c.start("a5")
    floods = lambda: sum(
        alert["count"] for alert in c.ask("alerts") if (alert["kind"], alert["culprit"]) == ("flood", "a5")
    )
    time.sleep(20)
    before, height = floods(), status(c)["log_height"]
    time.sleep(30)
    log([alert for alert in alerts(c) if alert[1] == "a5"])
    verdict(
        floods() == before,
        f"in 30 quiet seconds: {floods() - before} more reports against a5, and {status(c)['log_height'] - height} blocks",
    )
