"""Restarting the nodes makes a dead feed look current.

Promise: `status`, the console and `countersign_feed_lag_seconds` show the feed's lag.
Trigger: the feeder is dead, and the nodes restart one at a time, as in a `roll`.
Expected: the lag is at least the time since the feeder died, or is given as unknown.
CONTROL=1: no node restarts.
"""

import os
import signal
import time

from kit import Cluster, isolate, now, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2, feeders=1, memory="128MiB") as c:
    time.sleep(3)
    c.stop(["feeder1"])
    died = now()
    c.conn()("SET", "k", 1)
    time.sleep(35)
    for name in [] if os.environ.get("CONTROL") else c.named(role="node"):
        c.stop([name], signal.SIGTERM)
        c.start(name)
        time.sleep(2)
    time.sleep(3)
    status, true = c.ask("status"), now() - died
    lag = status["feed_lag_ms"]
    verdict(
        lag is None or lag / 1000 > true - 5, f"the feeder died {true:.0f} s ago, and the lag is {lag} ms"
    )
