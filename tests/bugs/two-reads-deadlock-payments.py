"""Two payments that share no key, and two MGETs of one tag each, wait for each other until their time is up.

Promise: contention only delays, and never aborts an ATOMIC. No command starves in the queue for locks.
Trigger: no fault. Payment 1 locks {a}1 and then {h}1. Payment 2, from another site, locks {h}2 and then {a}2. In between
come `MGET {a}1 {a}2` and `MGET {h}1 {h}2`, which each wait for one payment.
Expected: all four are answered within about a second.
Happens: each payment's second lock waits behind a read, which waits for the other payment. No one holds the rows that the
payments want, so neither is resolved, and the reads' rows stay reserved when they go back. TRYAGAINLATER after 3 s.
CONTROL=1: only one of the MGETs.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from kit import Conn, Err, isolate, now, until, verdict
from kit_time_lab import Links
from kit_transactions_lab import divided, mset

isolate()


def timed(conn: Conn, after: float, *command: object) -> tuple[float, Any]:
    time.sleep(after)
    began, reply = now(), conn(*command)
    return round(now() - began, 2), reply


with divided("{g", "{m", routers=2) as c, ThreadPoolExecutor(4) as pool:
    routers = c.named(role="router")
    links = Links(c, routers)
    conns, failed = [c.conn(n % 2) for n in range(4)], 0
    until(lambda: all(it(*mset(["{a}", "{h}", "{z}"])) == b"OK" for it in conns), 20, "the ranges serve")
    far = [c.ask("locate", key)["leader"] for key in ("{h}", "{a}")]
    assert far[0] != far[1], far
    for router, node in zip(routers, far, strict=True):
        links.delay(router, node, 0.04)
    for turn in range(4):
        time.sleep(0.5)
        calls = []
        for n in range(2):
            steps = [word for tag in "ahz" for word in ("ADJUST", f"{{{tag}}}{turn}:{n}", 1)]
            calls.append(pool.submit(timed, conns[n], 0, "ATOMIC", *steps))
        for n, tag in enumerate("a" if os.environ.get("CONTROL") else "ah"):
            keys = [f"{{{tag}}}{turn}:{it}" for it in range(2)]
            calls.append(pool.submit(timed, conns[2 + n], 0.02, "MGET", *keys))
        results = [call.result() for call in calls]
        print(results)
        failed += any(isinstance(reply, Err) for _, reply in results)
    verdict(not failed, f"commands failed in {failed} of 4 turns")
