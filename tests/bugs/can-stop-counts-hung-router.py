"""`can-stop` counts on a router or a coordinator that hung before the command began.

Promise: docs/operate/operating.md: "`can-stop` succeeds only if ... three approvers, a coordinator and a router
would be left."
Trigger: router1 hangs, or its host loses power. The operator then asks `can-stop router2`. The same for c1
and c2.
Expected: it fails, as it does for a node, which counts only if it was heard after the command began.
Happens: "safe to stop", for about two seconds.
CONTROL=1: the operator asks five seconds later.
"""

import os
import signal
import time

from kit import Cluster, isolate, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2, routers=2, memory="128MiB") as c:
    passed = []
    for hung, other in ("router1", "router2"), ("c1", "c2"):
        time.sleep(3)
        c.send([hung], signal.SIGSTOP)
        time.sleep(5 if os.environ.get("CONTROL") else 0.2)
        passed += [] if c.cli("can-stop", other).returncode else [other]
        c.send([hung], signal.SIGCONT)
    verdict(not passed, f"called safe to stop beside a hung fellow: {passed}")
