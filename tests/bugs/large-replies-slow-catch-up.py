"""A voter that has missed transactions with large replies catches up at a crawl, and its range is down meanwhile.

Promise: with another voter down, a node that stopped cleanly serves within 2 s of its start.
Trigger: n3 is stopped cleanly. One client sends 400 times MULTI, GET of a value of 1 MB, INCR, EXEC, which is some
tens of KB of log. n2 is lost, and n3 returns. No one writes any more.
Expected: the range serves within a few seconds. The leader ran all of them in about three.
CONTROL=1 reads a value of 100 bytes. ALL_UP=1 leaves n2 alone, and waits until the range is whole.
"""

import os
import signal
import time

from kit import Cluster, isolate, now, verdict
from kit_operators import fill, patiently, waits

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    r = c.conn()
    fill(r, [("{a}big", bytes(100 if os.environ.get("CONTROL") else 1_000_000))])
    time.sleep(1)
    c.stop(["n3"], signal.SIGTERM)
    assert patiently(c, 10, "SET", "k", 1) == b"OK"
    start = now()
    for _ in range(400):
        r.pipe([("MULTI",), ("GET", "{a}big"), ("INCR", "{a}n"), ("EXEC",)])
    wrote = now() - start
    if not os.environ.get("ALL_UP"):
        c.stop(["n2"])
    time.sleep(1)
    c.start("n3")
    start = now()
    if os.environ.get("ALL_UP"):
        time.sleep(2)
        has_ended = waits(c, 50).returncode == 0
    else:
        has_ended = patiently(c, 50, "SET", "k", 2) == b"OK"
    took = now() - start
    verdict(
        has_ended and took < 8,
        f"the transactions took {wrote:.1f} s; n3 had {'' if has_ended else 'not '}caught up after {took:.1f} s",
    )
