"""With two approvers down, nodes that wake from a pause of dead_after ignore routers for another dead_after
(60 s by default).

Promise: reads and writes go on with every approver down.
Trigger: two approvers are down. The nodes are frozen for dead_after (20 s here), as by a paused host, and
wake.
Expected: keys are served within seconds, as in the previous release.
What happens: no key is served for 20 s more, although the two other approvers answer and accept the nodes'
keys.
CONTROL=1: the pause is 15 s.
"""

import os
import signal
import time

from kit import Cluster, isolate, now, verdict
from kit_operators import fill, patiently

isolate()

CONTROL = os.environ.get("CONTROL")

with Cluster(nodes=3, racks=3, ranges=4, dead_after="20s", memory="128MiB") as c:
    fill(c.conn(), [("balance", 100)])
    time.sleep(2)
    where = c.ask("locate", "balance")
    c.stop(["a3", "a4"])
    c.send(where["voters"], signal.SIGSTOP)
    time.sleep(15 if CONTROL else 21)
    c.send(where["voters"], signal.SIGCONT)
    time.sleep(3)
    start = now()
    reply = patiently(c, 40, "GET", "balance")
    verdict(
        reply == b"100" and now() - start < 5,
        f"GET gave {reply} after {now() - start:.1f} s, with every node running",
    )
