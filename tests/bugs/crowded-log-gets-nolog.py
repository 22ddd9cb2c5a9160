"""A bulk load is slowed and not refused, and NOLOG means that the router cannot write its log.

Trigger: the log is a pipe that is read steadily at 1 MB a second. 190 clients each send MSETs of 100 keys, one at a time.
Got: some get NOLOG or TRYAGAIN. CONTROL=1 has 100 clients.
Each write waits 3 s of its 4. So a round whose every failure followed a standstill of the machine proves nothing either way,
and another is run. Only a round with no failure at all passes.
"""

import collections
import os
import threading
import time

from kit import Cluster, isolate, now, until, verdict
from kit_slow_log import restart_on_slow_log
from kit_standstills import Standstills

isolate()
KEYS = int(os.environ.get("KEYS", "100"))
# The crowd has 0.6 s to spare, and the first 0.15 s of a standstill are not measured.
FATAL_STANDSTILL = 0.35
# No short one can make the router believe that it cannot write its log.
FATAL_TO_THE_LOG = 2
# The lines of the writes that it failed are still ahead of the next ones.
BACKLOG_SECONDS = 4
ROUNDS = 3

with Cluster(nodes=3, racks=3, ranges=2) as c:
    restart_on_slow_log(c)
    conns = [c.conn() for _ in range((10_000 if os.environ.get("CONTROL") else 19_000) // KEYS)]
    standstills = Standstills()

    def load(number: int, end: float, replies: list[str]) -> None:
        words = [word for key in range(KEYS) for word in (f"{{t{number}}}{key}", 1)]
        while now() < end:
            sent = now()
            reply = str(conns[number]("MSET", *words)).split()[0]
            fatal = FATAL_TO_THE_LOG if reply == "NOLOG" else FATAL_STANDSTILL
            is_starved = reply != "b'OK'" and standstills.since(sent - BACKLOG_SECONDS) >= fatal
            replies.append("starved" if is_starved else reply)
            time.sleep(0.05)

    for _ in range(ROUNDS):
        until(lambda: conns[0]("SET", "k", 1) == b"OK", 20, "the ranges serve")
        replies: list[str] = []
        loaders = [threading.Thread(target=load, args=(at, now() + 12, replies)) for at in range(len(conns))]
        for loader in loaders:
            loader.start()
        for loader in loaders:
            loader.join()
        got = f"the loaders got {dict(collections.Counter(replies))}"
        if set(replies) - {"b'OK'"} != {"starved"}:
            verdict(set(replies) == {"b'OK'"}, got)
        print(got)
    raise TimeoutError("set-up: the machine stood still in every round")
