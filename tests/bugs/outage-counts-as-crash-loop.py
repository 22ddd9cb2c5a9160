"""A long outage of the network is held against a sound node, which short pauses then get replaced.

Promise: docs/internals/storage.md: a node is replaced if "the process keeps failing soon after each start", "once it has been
away for twice `dead_after` more than it has run". docs/internals/architecture.md: a silence under `dead_after` moves nothing.
Trigger: the whole network is down for 60 s, and no one dies of it. Afterwards one node restarts three times, 3 s
down and 7 s up. `dead_after` is 10 s.
Expected: nothing moves.
CONTROL=1 leaves out the long outage.
"""

import os
import signal
import subprocess
import time

from kit import Cluster, isolate, verdict
from kit_store import problems, retry

isolate()
with Cluster(nodes=5, racks=5, ranges=8, dead_after="10s", memory="128MiB", balance_moves_per_minute=0) as c:
    assert retry(c.conn(), "SET", "k", "v") == b"OK"
    time.sleep(5)
    if not os.environ.get("CONTROL"):
        subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
        time.sleep(60)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    time.sleep(15)
    assert retry(c.conn(), "SET", "k", "v") == b"OK"
    before = c.ask("status")["moves_done"]
    print("moves after the outage:", before, sorted(set(problems(c))))
    for _ in range(3):
        c.stop(["n1"], signal.SIGTERM)
        time.sleep(3)
        c.start("n1")
        time.sleep(7)
        print("moves:", c.ask("status")["moves_done"])
    time.sleep(5)
    moves = c.ask("status")["moves_done"] - before
    print(c.cli("audit", "--list").stdout[-1200:])
    verdict(moves == 0, f"{moves} copies were moved")
