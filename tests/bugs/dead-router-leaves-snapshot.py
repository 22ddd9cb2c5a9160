"""A snapshot whose token no client was given does not stay open.

Trigger: a client makes and drops snapshots, and its router is killed during a CREATE.
Got: ranges that had been told to keep the snapshot do so for its whole day. CONTROL=1 kills the router between commands.
"""

import contextlib
import os
import random
import signal
import time

from kit import Cluster, enc, isolate, now, until, verdict

isolate()
CREATE = ("SNAPSHOT", "CREATE", "EX", 86_400)

with Cluster(nodes=3, racks=3, ranges=6, dead_after="10m") as c:

    def listed() -> list[list[int]] | None:
        with contextlib.suppress(OSError):
            reply = c.conn()("SNAPSHOT", "LIST")
            return reply if isinstance(reply, list) else None
        return None

    left = []
    until(lambda: listed() is not None, 30, "the router serves")
    for _ in range(40):  # The router has to die between its last step and its reply.
        conn, began = c.conn(), now()
        token, took = conn(*CREATE), now() - began
        if not isinstance(token, bytes):
            continue
        until(lambda: conn("SNAPSHOT", "DROP", token) == b"OK" or listed() == [], 30, "the drop")
        time.sleep(0.5)
        if not os.environ.get("CONTROL"):
            conn.socket.sendall(enc(*CREATE))
            time.sleep(random.uniform(0.2, 1) * took)
        c.stop(["router1"], signal.SIGKILL)
        given = None
        with contextlib.suppress(OSError):
            given = conn.read()
        c.start("router1")
        until(lambda: listed() is not None, 30, "the router serves")
        if isinstance(given, bytes):
            c.conn()("SNAPSHOT", "DROP", given)
        elif left := [snapshot for snapshot in listed() or [] if snapshot[2] > 3_600]:
            break
    verdict(not left, f"{len(left)} snapshots are open that no client was given: {left}")
