"""An epoch can get the number of an amendment that the nodes hold; they then never take it, and are accused.

Promise: "An epoch with one surviving approver restarts the log"; honest members raise no accusation.

Trigger: a1 is down while an amendment is enacted. A power cut takes the other three approvers for good, and
the rest start again. Operators draft the epoch with a charter file from before that amendment, which a1
cannot correct.

Expected: every process follows the new log, and nobody is accused.
What happens: the epoch is charter 1, like the amendment. No node, router or coordinator ever takes it, so
nothing is repaired, and each of them is accused with `false-report`.

CONTROL=1 drafts it with the newer charter file.
"""

import shutil
import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL, enrol_approver, holds_within, status

isolate()

with Cluster(nodes=3, racks=3, ranges=4, memory="256MiB") as c:
    until(lambda: status(c).get("log_height"), 20, "a first block")
    old_charter = shutil.copy(c.dir / "charter", c.scratch / "old-charter")
    c.stop(["a1"])
    c.enact("limits", "--repair-bytes-per-s", "50MiB")
    time.sleep(3)
    left, lost, new = [*c.named(role="node"), "c1", "c2", "router1"], ["a2", "a3", "a4"], ["a5", "a6", "a7"]
    c.stop(left + lost)
    if not CONTROL:
        shutil.copy(old_charter, c.dir / "charter")
    for name in [*left, "a1"]:
        c.start(name)
    time.sleep(5)
    c.enact("epoch", "--retire", *lost, "--add", *[enrol_approver(c, name) for name in new])
    for name in new:
        c.start(name)
    time.sleep(12)
    followed = holds_within(lambda: status(c).get("under_replicated") == 0, 25)
    accused = [(alert["kind"], alert["culprit"]) for alert in c.ask("alerts") if alert["accusation"]]
    verdict(
        followed and not accused,
        f"nodes: {[node['state'] for node in status(c)['nodes']]}; accusations: {accused}",
    )
