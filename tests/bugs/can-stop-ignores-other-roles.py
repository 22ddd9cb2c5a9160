"""`can-stop` says "safe to stop" of a node although only two approvers run, and no coordinator.

Promise: docs/operate/operating.md: "`can-stop` succeeds only if every range would keep a majority of such copies,
and three approvers, a coordinator and a router would be left."
Trigger: two approvers and both coordinators are down. The operator asks `can-stop n1`, as before a restart or
a rotation of its key.
Expected: it fails. With n1 stopped in that state, nothing can be repaired or submitted, and no other node can
restart (docs/operate/outages.md).
What happens: it succeeds. Each count is checked only if a process of that same role is among those named. The
script goes on to show the cost: with n1 stopped, a second node's process dies and starts again at once, and
its keys are not served.
CONTROL=1: the approvers and coordinators keep running.
"""

import os
import signal
import time

from kit import Cluster, isolate, verdict
from kit_operators import fill, patiently

isolate()

with Cluster(nodes=3, racks=3, ranges=2, dead_after="60s") as c:
    fill(c.conn(), [("a", 1)])
    control = os.environ.get("CONTROL")
    if not control:
        c.stop(["a1", "a2", "c1", "c2"])
    time.sleep(10)
    answer = c.cli("can-stop", "n1")
    print("can-stop:", answer.returncode, answer.stdout, answer.stderr)
    if answer.returncode:
        verdict(not control, "can-stop refuses")
    c.stop(["n1"], signal.SIGTERM)
    c.stop(["n2"])
    c.start("n2")
    reply = patiently(c, 15, "GET", "a")
    verdict(
        bool(control) and reply == b"1",
        f"can-stop succeeded with {4 if control else 2} approvers; after a restart of n2, GET gives {reply}",
    )
