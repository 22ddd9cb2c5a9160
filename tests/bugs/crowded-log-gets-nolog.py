"""A bulk load is slowed and not refused, and NOLOG means that the router cannot write its log.

Trigger: the log is a pipe that is read steadily at 1 MB a second. 190 clients each send MSETs of 100 keys, one at a time.
Got: some get NOLOG or TRYAGAIN. CONTROL=1 has 100 clients.
"""

import collections
import os
import threading
import time

from kit import Cluster, Conn, isolate, now, until, verdict
from kit_slow_log import restart_on_slow_log

isolate()
KEYS = int(os.environ.get("KEYS", "100"))

with Cluster(nodes=3, racks=3, ranges=2) as c:
    restart_on_slow_log(c)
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
