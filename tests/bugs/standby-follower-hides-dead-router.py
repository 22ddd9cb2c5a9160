"""While `standby follow` runs, `health` is ok with a dead router, and `can-stop` lets the last live one go.

Promise: docs/operate/monitoring.md: `routers-down` and `no-router`. docs/operate/operating.md: `can-stop` succeeds
only if a router would be left.
Trigger: `standby follow` runs with router1's key, as the guides have it and `restore` do. router1 dies.
Expected: `health` names router1, and `can-stop router2` refuses.
Happens: `health` exits 0. It is "safe to stop" router2, and with no port left for clients there is no `no-router`.
Approvers count any link with a router's key as that router, though they know that it has no port.
CONTROL=1: no follower runs.
"""

import os
import time

from kit import BIN, Cluster, isolate, verdict
from kit_feed import make_standby
from kit_operators_lab import SECOND, SMALL, said

isolate()

with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1, memory="128MiB") as source,
    Cluster(nodes=3, racks=3, ranges=2, routers=2, **SMALL, **SECOND) as c,
):
    options = make_standby(source, c)
    if not os.environ.get("CONTROL"):
        c.spawn(
            [BIN / "countersign", "standby", "follow", *options, "--router-key", c.dir / "keys/router1.key"]
        )
    time.sleep(3)
    c.stop(["router1"])
    time.sleep(15)
    health, asked = c.cli("health"), c.cli("can-stop", "router2")
    c.stop(["router2"])
    time.sleep(15)
    is_told = "no-router" in c.cli("health").stdout
    verdict(
        "router1" in health.stdout and asked.returncode and is_told,
        f"router1 is dead, and health exits {health.returncode}; can-stop router2: {said(asked)}; "
        f"with both dead, health {'says' if is_told else 'does not say'} no-router",
    )
