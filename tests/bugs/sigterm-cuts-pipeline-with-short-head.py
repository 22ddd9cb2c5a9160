"""A stopping router takes the first piece of a long pipeline for all of it, so redis-py debits twice.

Promise: on SIGTERM a router reads a pipeline of redis-py to its end. For one of 1 KiB or more, only a pause of about 3 s between
two commands counts as its end (docs/use/clients.md).
Trigger: redis-py, at its defaults, pipelines a debit and then an MSET of 12 kB. It writes all that comes before a command of
over 6,000 bytes by itself, so the debit leaves alone. The rest is 0.8 s late, as after two lost packets. The router gets SIGTERM.
Expected: one debit.
Happens: the router has seen under 1 KiB, so it closes after 0.5 s. redis-py resends everything, and raises no error.
VIA=password shows the same with no stop: the first router gets a new password, and the rest is 2 s late. It then says NOAUTH.
CONTROL=1: 30 reads come before the debit, so that the first piece has over 1 KiB. The delay is the same.
"""

import contextlib
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import redis

from kit import Cluster, isolate, until, verdict

isolate()
BY_PASSWORD = os.environ.get("VIA") == "password"
KEY, LATE = "{alice}:balance", b"*401\r\n$4\r\nMSET"


def pump(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            before, late, rest = data.partition(LATE)
            sink.sendall(before)
            time.sleep((2 if BY_PASSWORD else 0.8) if late else 0)
            sink.sendall(late + rest)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def balance(listener: socket.socket, routers: list[str]) -> None:
    """The first connection goes to the first router, and the next to the other."""
    for router in routers:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", int(router.rpartition(":")[2])))
        for pair in (ends, ends[::-1]):
            threading.Thread(target=pump, args=pair, daemon=True).start()


with Cluster(nodes=3, racks=3, routers=2) as c:
    listener, onlooker = socket.create_server(("127.0.0.1", 0)), c.conn(1)
    threading.Thread(target=balance, args=(listener, c.routers), daemon=True).start()
    pipeline = redis.Redis(*listener.getsockname(), password=c.password).pipeline(transaction=False)  # type: ignore[misc]
    for _ in range(30 if os.environ.get("CONTROL") else 0):
        pipeline.get(KEY)
    pipeline.decrby(KEY, 30)
    pipeline.mset({f"{{alice}}:record:{number}": "r" * 30 for number in range(200)})
    with ThreadPoolExecutor(1) as pool:
        sending = pool.submit(pipeline.execute, raise_on_error=False)
        until(lambda: onlooker("GET", KEY) == b"-30", 30, "the debit")
        if BY_PASSWORD:
            for words in (("add", "next"), ("remove", "default"), ("add", "default")):
                c.run("user", "--users", c.dir / "users.toml", *words)
            c.send(["router1"], signal.SIGHUP)
        else:
            c.stop(["router1"], signal.SIGTERM)
        print("the client got", sending.result()[-2:])
    final = onlooker("GET", KEY)
    verdict(final == b"-30", f"one debit of 30 left the balance at {final!r}")
