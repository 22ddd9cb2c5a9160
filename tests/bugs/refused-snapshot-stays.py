"""A command that got TRYAGAIN has had no effect: the router drops a snapshot that it could not finish.

Trigger: a client makes and drops snapshots, and two of three nodes pause for 10 s.
Got: snapshots whose CREATE got TRYAGAIN, and whose tokens no client has, stay open for their whole day. They
keep old values, and count among the sixteen. CONTROL=1 leaves the pause out.
"""

import os
import signal
import threading
import time

from kit import Cluster, Err, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=6, dead_after="10m") as c:
    conn, nodes, given = c.conn(), c.named(role="node"), set()
    until(lambda: conn("SET", "k", 1) == b"OK", 20, "the range serves")
    done = threading.Event()

    def make_and_drop() -> None:
        own = c.conn()
        while not done.is_set():
            if isinstance(token := own("SNAPSHOT", "CREATE", "EX", 86_400), Err):
                time.sleep(0.1)
                continue
            given.add(token)
            while isinstance(reply := own("SNAPSHOT", "DROP", token), Err) and reply.startswith("TRYAGAIN"):
                time.sleep(0.1)

    left = []
    for spared in nodes * 3:  # An outage has to begin while a snapshot is being made.
        done.clear()
        client = threading.Thread(target=make_and_drop, daemon=True)
        client.start()
        time.sleep(1)
        paused = [] if os.environ.get("CONTROL") else [node for node in nodes if node != spared]
        c.send(paused, signal.SIGSTOP)
        time.sleep(10 if paused else 1)
        c.send(paused, signal.SIGCONT)
        time.sleep(2)
        done.set()
        client.join()
        for _ in range(8):  # The router may still be cleaning up.
            listed = conn("SNAPSHOT", "LIST")
            assert isinstance(listed, list), listed
            left = [snapshot for snapshot in listed if snapshot[0] not in given and snapshot[2] > 3_600]
            time.sleep(1 if left else 0)
        if left:
            break
    verdict(not left, f"{len(left)} snapshots are open that no client was given: {left}")
