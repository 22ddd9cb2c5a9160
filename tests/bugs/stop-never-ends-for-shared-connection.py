"""A stopping router refuses a busy shared connection's commands for five minutes, and neither closes it nor exits.

Promise: on SIGTERM a router answers what it has read, and reads a pipeline of redis-py, valkey-py or go-redis to its end. `roll`
restarts routers, and "their clients must reconnect" (docs/use/clients.md, docs/operate/operating.md).
Trigger: a client whose callers share one connection sends 20 GETs a second, and the router gets SIGTERM. It logs in as ioredis
up to 5.7 does: `auth` in small letters, with no CLIENT SETINFO.
Expected: the connection closes within seconds, so that the client moves to another router.
Happens: the router waits for a pause of 500 ms that never comes. From 1 s on it answers everything TRYAGAINLATER, for 300 s.
CONTROL=1: the client gives the name of ioredis 6.
"""

import contextlib
import os
import signal
import threading
import time

from kit import Cluster, Conn, Err, enc, isolate, verdict

isolate()
replies: list[object] = []


def ask(conn: Conn) -> None:
    with contextlib.suppress(OSError):
        while True:
            conn.socket.sendall(enc("get", "balance"))
            time.sleep(0.05)


def hear(conn: Conn) -> None:
    with contextlib.suppress(OSError):
        while True:
            replies.append(conn.read())
    conn.close()


with Cluster(nodes=3, racks=3, ranges=1) as c:
    conn = Conn(c.routers[0])
    assert conn("auth", c.password) == b"OK"
    if os.environ.get("CONTROL"):
        assert conn("client", "setinfo", "LIB-NAME", "ioredis") == b"OK"
    for task in (ask, hear):
        threading.Thread(target=task, args=[conn], daemon=True).start()
    time.sleep(1)
    c.send(["router1"], signal.SIGTERM)
    runs = c.runs("router1", after_s=20)
    refused = sum(isinstance(reply, Err) for reply in replies)
    verdict(
        not runs,
        f"20 s after SIGTERM the router {'still runs' if runs else 'is gone'}, with {refused} reads refused",
    )
