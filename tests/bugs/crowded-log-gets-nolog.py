"""A bulk load is slowed and not refused, and NOLOG means that the router cannot write its log.

Trigger: the log is a pipe that is read steadily at 1 MB a second. 190 clients each send MSETs of 100 keys, one at a time.
Got: some get NOLOG or TRYAGAIN. CONTROL=1 has 100 clients.
"""

import collections
import os
import signal
import subprocess
import threading
import time

from kit import Cluster, Conn, isolate, now, until, verdict

isolate()
KEYS = int(os.environ.get("KEYS", "100"))

with Cluster(nodes=3, racks=3, ranges=2) as c:
    argv = c.processes["router1"]["argv"]
    del argv[argv.index("--log-file") : argv.index("--log-file") + 2]
    c.stop(["router1"], signal.SIGTERM)
    router = c.start("router1", "--log-writes", stderr=subprocess.PIPE)

    def read() -> None:
        assert router.stderr
        due = now()
        while piece := os.read(router.stderr.fileno(), 1 << 16):
            due = max(due, now() - 0.01) + len(piece) / 1e6
            time.sleep(max(0, due - now()))

    threading.Thread(target=read, daemon=True).start()
    time.sleep(2)
    conns = [c.conn() for _ in range((10_000 if os.environ.get("CONTROL") else 19_000) // KEYS)]
    until(lambda: conns[0]("SET", "k", 1) == b"OK", 20, "the ranges serve")
    replies: list[str] = []
    end = now() + 12

    def load(number: int, conn: Conn) -> None:
        words = [word for key in range(KEYS) for word in (f"{{t{number}}}{key}", 1)]
        while now() < end:
            replies.append(str(conn("MSET", *words)).split()[0])
            time.sleep(0.05)

    loaders = [threading.Thread(target=load, args=pair) for pair in enumerate(conns)]
    for loader in loaders:
        loader.start()
    for loader in loaders:
        loader.join()
    verdict(set(replies) == {"b'OK'"}, f"the loaders got {dict(collections.Counter(replies))}")
