"""A bulk load is slowed and not refused, and NOLOG means that the router cannot write its log.

Trigger: the log is a pipe that is read steadily at 1 MB a second. 190 clients each send MSETs of 100 keys, one at a time.
Got: some get NOLOG or TRYAGAIN. CONTROL=1 has 100 clients.
Each write waits 3 s of its 4, so one that fails after the machine itself stood still is shown but not held against the router.
"""

import collections
import os
import threading
import time

from kit import Cluster, Conn, isolate, now, until, verdict
from kit_slow_log import restart_on_slow_log
from kit_standstills import Standstills

isolate()
KEYS = int(os.environ.get("KEYS", "100"))
# The crowd has 0.6 s to spare, and the first 0.15 s of a standstill are not measured.
FATAL_STANDSTILL = 0.35
# The lines of the writes that it failed are still ahead of the next round.
AFTERMATH = 4

with Cluster(nodes=3, racks=3, ranges=2) as c:
    restart_on_slow_log(c)
    conns = [c.conn() for _ in range((10_000 if os.environ.get("CONTROL") else 19_000) // KEYS)]
    until(lambda: conns[0]("SET", "k", 1) == b"OK", 20, "the ranges serve")
    replies: list[str] = []
    end, standstills = now() + 12, Standstills()

    def load(number: int, conn: Conn) -> None:
        words = [word for key in range(KEYS) for word in (f"{{t{number}}}{key}", 1)]
        while now() < end:
            sent = now()
            reply = str(conn("MSET", *words)).split()[0]
            is_excused = reply != "b'OK'" and standstills.since(sent - AFTERMATH) >= FATAL_STANDSTILL
            replies.append("starved" if is_excused else reply)
            time.sleep(0.05)

    loaders = [threading.Thread(target=load, args=pair) for pair in enumerate(conns)]
    for loader in loaders:
        loader.start()
    for loader in loaders:
        loader.join()
    verdict(set(replies) - {"starved"} == {"b'OK'"}, f"the loaders got {dict(collections.Counter(replies))}")
