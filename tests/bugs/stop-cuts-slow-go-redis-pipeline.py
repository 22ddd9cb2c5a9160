"""A stopping router closes in the middle of a go-redis pipeline that is still coming in, so go-redis debits again.

Promise: "A router that gets SIGTERM reads a pipeline of redis-py, valkey-py or go-redis to its end before it closes the
connection" (docs/use/clients.md).
Trigger: SIGTERM just after the start of a pipeline that takes 7 s to upload at 10 Mbit/s. The client does what go-redis does: it has
5 s to write and 5 s more to read, and after a closed connection sends the pipeline again. GO names a program that uses the library itself.
Expected: one debit.
Happens: 6 s after the signal (4.75 s up to 9.21) the router ends the connection at the first end of a request.
CONTROL=1: no signal.
"""

import contextlib
import itertools
import json
import os
import random
import signal
import socket
import threading
import time

from kit import Cluster, Conn, enc, isolate, now, verdict

isolate()
BYTES_PER_S, PACKET = 1_250_000, 1448
UPLOAD_S = float(os.environ.get("UPLOAD_S", 7.3))


def pump(source: socket.socket, sink: socket.socket, is_slow: bool) -> None:
    free_at = now()
    with contextlib.suppress(OSError):
        while data := source.recv(PACKET if is_slow else 1 << 18):
            free_at = max(free_at, now() - 0.05) + is_slow * len(data) / BYTES_PER_S
            time.sleep(max(0, free_at - now()))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def balance(listener: socket.socket, c: Cluster) -> None:
    """A load balancer. The first connection is slow, and goes to the router that stops."""
    for attempt in itertools.count():
        near, port = listener.accept()[0], int(c.routers[attempt > 0].rpartition(":")[2])
        far = socket.create_connection(("127.0.0.1", port))
        far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for ends in ((near, far, attempt == 0), (far, near, False)):
            threading.Thread(target=pump, args=ends, daemon=True).start()
        if attempt == 0 and not os.environ.get("CONTROL"):
            threading.Timer(0.3, c.send, (["router1"], signal.SIGTERM)).start()


def as_go_redis(address: str, password: str, commands: list[tuple[str, str, str]]) -> None:
    data = b"".join(enc(*words) for words in commands)
    for _ in range(2):
        conn = Conn(address, password)
        conn.pipe(
            [("client", "setinfo", *it) for it in (("LIB-NAME", "go-redis(,go1.26)"), ("LIB-VER", "9.24.1"))]
        )
        began = now()
        try:
            conn.socket.sendall(data)
            written = now()
            replies = [conn.read() for _ in commands]
            return print(
                f"{len(replies)} replies: {written - began:.1f} s to write, {now() - written:.1f} s to read"
            )
        except ConnectionError as error:
            print(f"{error} after {now() - began:.1f} s")


with Cluster(nodes=3, racks=3, ranges=2, routers=2, memory="256MiB") as c:
    onlooker = c.conn(1)
    assert onlooker("SET", "balance", 1000) == b"OK"
    rows = range(int(UPLOAD_S * BYTES_PER_S / 236))
    commands = [
        ("decrby", "balance", "30"),
        *(("set", f"row:{n}", "v" * random.randrange(150, 250)) for n in rows),
    ]
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=balance, args=(listener, c), daemon=True).start()
    address = f"127.0.0.1:{listener.getsockname()[1]}"
    if program := os.environ.get("GO"):
        (c.scratch / "commands").write_text(json.dumps(commands))
        c.spawn([program, address, c.password, "commands"]).wait()
    else:
        as_go_redis(address, c.password, commands)
    final = onlooker("GET", "balance")
    verdict(final == b"970", f"one debit of 30 took the balance from 1000 to {final!r}")
