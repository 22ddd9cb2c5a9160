"""A repeated `submit` of a split that the log holds fails, and says to draft it again.

Promise: "`submit FILE` returns once the change is in the command log ... It is safe to repeat" (docs/operate/operating.md).
Trigger: the split is still under way, here because two voters are paused. A quick repeat in a calm cluster also meets it.
CONTROL=1: the split has ended.
"""

import os
import signal
import time

from kit import Cluster, isolate, verdict
from kit_operators import draft, must, waits

isolate()
with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB", dead_after="60s") as c:
    time.sleep(2)
    proposal, _ = draft(c, "split", "m")
    if not os.environ.get("CONTROL"):
        c.send(["n1", "n2"], signal.SIGSTOP)
    must(c.cli("submit", proposal))
    if os.environ.get("CONTROL"):
        must(waits(c, 30))
    again = c.cli("submit", proposal)
    verdict(again.returncode == 0, " ".join((again.stdout + again.stderr).split()))
