"""A maintenance hold ends early if approvers restart while their dates are ahead.

Promise: "If all their dates jump ahead together, budgets and rest times end early. [...] Deaths and
maintenance holds go by steady clocks, and are not affected" (docs/trust/command-log.md).

Trigger: operators hold n1 for an hour and stop it. The approvers' dates jump two hours ahead, and the
approvers restart one at a time.

Expected: n1 is not declared dead within the hour.
What happens: it is declared dead within seconds, and all its copies are made again elsewhere.

CONTROL=1 has the same jump, with no restart.
"""

import signal
import time

from kit import Cluster, isolate, verdict
from kit_log import CONTROL, Dates, holds_within, status

isolate()

with Cluster(nodes=5, racks=5, ranges=8, memory="256MiB", dead_after="2s") as c:
    dates, approvers = Dates(c.scratch), c.named(role="approver")

    def restart_each() -> None:
        for name in approvers:
            c.stop([name], signal.SIGTERM)
            c.start(name, env=dates.env(name))
            time.sleep(2)

    restart_each()
    c.enact("hold", "n1", "--for", "1h")
    time.sleep(1)
    c.stop(["n1"], signal.SIGTERM)
    for name in approvers:
        dates.set(name, 7200)
    if not CONTROL:
        restart_each()
    died = holds_within(lambda: any(node["state"] == "dead" for node in status(c).get("nodes", [])), 25)
    verdict(not died, f"n1 was {'' if died else 'not '}declared dead under its hold")
