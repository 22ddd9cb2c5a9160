"""A stopping router closes a connection 1.3 s into a pause of its pipeline, so redis-py debits twice.

Promise: on SIGTERM a router reads a pipeline of redis-py to its end. For one of 1 KiB or more, only a pause of about 3 s between
two commands counts as its end (docs/use/clients.md).
Trigger: a connection has written just before the stop, and then begins a pipeline of a debit and two SETs of 7 kB. redis-py writes
those as three pieces. The second is 2 s late, and the third 1.8 s more.
Expected: one debit.
Happens: the debit waits unread. The second piece is dated by the first, so the router takes the pipeline for ended 3.25 s after
the debit came. redis-py resends everything, and raises no error.
CONTROL=1: 30 reads come before the debit, so that the first piece has over 1 KiB. The delays are the same.
"""

import contextlib
import os
import signal
import socket
import threading
import time

import redis

from kit import Cluster, enc, isolate, verdict

isolate()
KEY = "{alice}:balance"
DELAYS = {b"*3\r\n" + enc("SET", name)[4:]: seconds for name, seconds in (("second", 2), ("third", 1.8))}


def pump(source: socket.socket, sink: socket.socket, delays: dict[bytes, float]) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            for mark, seconds in delays.items():
                before, late, rest = data.partition(mark)
                if late:
                    sink.sendall(before)
                    time.sleep(seconds)
                    data = late + rest
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def balance(listener: socket.socket, routers: list[str]) -> None:
    """The first connection goes to the first router, and the next to the other, with no delay."""
    for router, delays in zip(routers, (DELAYS, {})):
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", int(router.rpartition(":")[2])))
        for pair in (ends, ends[::-1]):
            threading.Thread(target=pump, args=(*pair, delays), daemon=True).start()


with Cluster(nodes=3, racks=3, routers=2, memory="128MiB") as c:
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=balance, args=(listener, c.routers), daemon=True).start()
    client = redis.Redis(*listener.getsockname(), password=c.password)  # type: ignore[misc]
    client.set(KEY, 100)
    c.send(["router1"], signal.SIGTERM)
    time.sleep(1)
    pipeline = client.pipeline(transaction=False)
    for _ in range(30 if os.environ.get("CONTROL") else 0):
        pipeline.get(KEY)
    pipeline.decrby(KEY, 30).set("second", "r" * 7000).set("third", "r" * 7000)  # type: ignore[attr-defined]
    print("the client got", pipeline.execute(raise_on_error=False)[-3:])
    final = c.conn(1)("GET", KEY)
    verdict(final == b"70", f"one debit of 30 from 100 left {final!r}")
