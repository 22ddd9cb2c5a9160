"""Promises with another voter down, a node that stopped cleanly serves within 2 s of its start.

Trigger: n2 is down for maintenance while n1 is restarted 36 times, always with SIGTERM. (The systemd unit
restarts a failing node every 5 s, so a restart loop of three minutes does it.) n1 is stopped once more, n2
returns, n3 fails, and n1 starts. No disk has lost anything, and all approvers are up throughout.
Expected: n1 and n2 serve within 2 s.
Got: every range gives TRYAGAIN until n3 returns or operators vouch. A disk remembers only its last 32 starts,
so n1 no longer knows the start that n2 last saw, and takes that for a start on another disk. The same happens
if approvers miss 32 starts.
CONTROL=1 restarts n1 only 6 times.
"""

import os
import signal
import time

from kit import Cluster, isolate, now, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2, dead_after="600s") as c:
    r = c.conn()
    assert r("SET", "a", 1) == b"OK"
    time.sleep(2)
    c.stop(["n2"], signal.SIGTERM)
    for _ in range(6 if os.environ.get("CONTROL") else 36):
        c.stop(["n1"], signal.SIGTERM)
        c.start("n1")
        until(lambda: r("SET", "a", 1) == b"OK", 30, "service by n1 and n3")
    time.sleep(2)
    c.stop(["n1"], signal.SIGTERM)
    c.start("n2")
    until(lambda: r("SET", "a", 2) == b"OK", 30, "service by n2 and n3")
    time.sleep(2)
    c.stop(["n3"])
    c.start("n1")
    start = now()
    while (reply := r("GET", "a")) != b"2" and now() - start < 20:
        pass
    verdict(reply == b"2", f"{now() - start:.1f} s after n1's start, GET gives {reply!r}")
