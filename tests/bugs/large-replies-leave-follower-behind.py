"""Writes with large replies leave a sound follower seconds behind, so the loss of another node stops the range.

Promise: every key is writable within a second of losing a node.
Trigger: nodes have 512 MiB. Sixteen clients each repeat MULTI, INCR, GET of 1 MB, EXEC in one range. After 10 s the
follower that is not behind is killed.
Expected: a pause of a second at most. Got: all writes fail until the other has caught up, which takes three times as long as the load has lasted.
CONTROL=1 gives the nodes 1 GiB.
"""

import itertools
import os
import threading
import time

from kit import Cluster, Err, isolate, now, verdict
from kit_operators import patiently

isolate()
MEMORY = "1GiB" if os.environ.get("CONTROL") else "512MiB"

with Cluster(nodes=3, racks=3, ranges=1, routers=2, dead_after="10m", memory=MEMORY) as c:
    for n in range(16):
        assert patiently(c, 20, "SET", f"{{t{n}}}big", b"x" * 1_000_000) == b"OK"
    served: list[float] = []
    done = threading.Event()

    def work(n: int) -> None:
        conn = c.conn(n % 2)
        while not done.is_set():
            replies = conn.pipe([("MULTI",), ("INCR", f"{{t{n}}}n"), ("GET", f"{{t{n}}}big"), ("EXEC",)])
            if not isinstance(replies[-1], Err):
                served.append(now())

    workers = [threading.Thread(target=work, args=(n,)) for n in range(16)]
    for worker in workers:
        worker.start()
    time.sleep(10)
    leader, nodes = c.ask("locate", "x")["leader"], [node["name"] for node in c.ask("status")["nodes"]]
    stats = next(node["stats"] for node in c.ask("status")["nodes"] if node["name"] == leader)
    behind = [nodes[index] for _, index in stats["behind"]]
    victim = next(name for name in [*(it for it in nodes if it not in behind), *nodes] if name != leader)
    lost = now()
    c.stop([victim])
    time.sleep(20)
    times = sorted([lost, *(at for at in served if at > lost), now()])
    done.set()
    for worker in workers:
        worker.join()
    gap = max(later - earlier for earlier, later in itertools.pairwise(times))
    verdict(gap < 2, f"{behind} lagged, {victim} was killed, and no write succeeded for {gap:.1f} s")
