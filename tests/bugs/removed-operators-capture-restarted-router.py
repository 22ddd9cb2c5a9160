"""Removed operators' keys and ONE approver capture a router that was down at the removal, though it has the
current charter file.

Promise: only "a process whose charter file and log are both from before the rotation takes the old keys for
today's".
Trigger: router2 is stopped. op1 and op2 are replaced. A thief with those two *removed* keys has an old copy
of a1's folder take an epoch. router2 starts on its own folder with the newest charter file, and a1 is the
first to answer it (the others are paused for a second). No checkpoint takes part: a1 just announces the
epoch. Only the unchanged programs are used.
Expected: the router checks the epoch against its charter file, which has removed those signers.
What happens: it checks it against its saved log alone, takes the thief's charter, answers nil for a saved
key, and loses a write.
CONTROL=1: a1 runs from the same old copy, but with no epoch.
"""

import signal
import time

from kit import Cluster, isolate
from kit_captures import try_to_capture

isolate()

with Cluster(nodes=3, racks=3, ranges=2, routers=2, memory="128MiB", dead_after="60s") as c:
    assert c.conn()("SET", "balance", 1000) == b"OK"
    time.sleep(2)
    c.stop(["router2"], signal.SIGTERM)
    try_to_capture(c)
