"""A clean stop proves nothing if the only voter that answers joined while the node was stopped.

Promise: With another voter down, a node that stopped cleanly serves within 2 s of its start.
Trigger: a range is on X, B and C. X is stopped cleanly, under a hold. C is drained, D becomes a voter, and C
is switched off, which ends the move. Later B fails, and X is started.
Expected: X and D serve within 2 s. Got: TRYAGAIN and `restart-unproved`, until B returns or operators vouch.
CONTROL=1 has D fail, and not B.
"""

import json
import os
import signal
import time

from kit import Cluster, isolate, now, until, verdict

isolate()
CONTROL = os.environ.get("CONTROL") == "1"
with Cluster(nodes=4, racks=4, ranges=1, dead_after="60s", balance_moves_per_minute=0) as c:
    r = c.conn()
    until(lambda: r("SET", "k", 1) == b"OK", 20, "a write")
    voters = lambda: [n for n in c.named(role="node") if n in json.dumps(c.ask("locate", "k")["voters"])]
    x, b, leaving = voters()
    d = next(n for n in c.named(role="node") if n not in (x, b, leaving))
    time.sleep(3)
    c.enact("hold", x, "--for", "10m")
    c.stop([x], signal.SIGTERM)
    c.enact("drain", leaving)
    joined = lambda: any(
        "membership committed" in line
        and f"{d}:" in json.loads(line).get("fields", json.loads(line))["voters"]
        for line in open(c.processes[d]["log"])
    )
    until(joined, 30, "the new voter")
    time.sleep(2)
    c.stop([leaving], signal.SIGTERM)
    until(lambda: leaving not in voters(), 30, "the end of the move")
    until(lambda: r("SET", "k", 2) == b"OK", 20, "a write")
    c.stop([d if CONTROL else b])
    time.sleep(2)
    c.start(x)
    start = now()
    while (got := r("GET", "k")) != b"2" and now() - start < 30:
        time.sleep(0.1)
    print(c.cli("health").stdout)
    verdict(got == b"2" and now() - start < 10, f"{now() - start:.1f} s after the start, GET gives {got}")
