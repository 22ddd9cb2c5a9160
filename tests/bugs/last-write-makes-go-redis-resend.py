"""A variant of `late-replies-make-go-redis-resend`: the write is at the end of the pipeline, where the router has yet to read.

Promise: no error or delay of a running router makes go-redis resend a write that succeeded (docs/use/clients.md).
Trigger: at 10 Mbit/s, on a connection that has not written, 1,000 GETs of 4,000 bytes, 8,000 of an absent key, and then
a debit. The range stalls for 2.5 s.
Expected: one debit, or none and TRYAGAINLATER. Happens: the late replies all go out, the debit runs behind them, and its reply
comes after 5 s, so the client sends the pipeline again.
CONTROL=1: no stall. FIRST=1: the same stall, with the debit first.
"""

import contextlib
import os
import signal
import socket
import threading
import time

from kit import Cluster, Conn, Err, enc, isolate, now, verdict

isolate()
BYTES_PER_S, COUNT = 1_250_000, 9_000


def pump(source: socket.socket, sink: socket.socket) -> None:
    free_at = now()
    with contextlib.suppress(OSError), sink:
        while data := source.recv(1 << 16):
            free_at = max(free_at, now() - 0.05) + len(data) / BYTES_PER_S
            time.sleep(max(0, free_at - now()))
            sink.sendall(data)


def link(listener: socket.socket, router: str) -> None:
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", int(router.rpartition(":")[2])))
        for pair in (ends, ends[::-1]):
            threading.Thread(target=pump, args=pair, daemon=True).start()


def as_go_redis(address: str, password: str, pipeline: bytes, count: int) -> None:
    """Version 9.24 at its defaults: 5 s for all replies, from the end of its write, and three more tries."""
    for _ in range(4):
        conn = Conn(address, password)
        conn("client", "setinfo", "LIB-NAME", "go-redis(,go1.26)")
        conn("client", "setinfo", "LIB-VER", "9.24.1")
        conn.socket.sendall(pipeline)
        began, replies = now(), list[bool]()
        while len(replies) < count and now() < began + 5:
            replies.append(isinstance(conn.read(), Err))
        took = now() - began
        conn.close()
        print(f"{len(replies)} of {count} replies in {took:.1f} s, of which {sum(replies)} are errors")
        if took < 5:
            return


with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    onlooker = c.conn()
    assert onlooker.pipe([("SET", "record", b"s" * 4000), ("SET", "balance", 1000)]) == [b"OK"] * 2
    reads, debit = (
        enc("get", "record") * 1000 + enc("get", "absent") * (COUNT - 1000),
        enc("decrby", "balance", 30),
    )
    paused = [] if os.environ.get("CONTROL") else ["n1", "n2"]
    c.send(paused, signal.SIGSTOP)
    threading.Timer(2.5, c.send, (paused, signal.SIGCONT)).start()
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=link, args=(listener, c.routers[0]), daemon=True).start()
    pipeline = debit + reads if os.environ.get("FIRST") else reads + debit
    as_go_redis(f"127.0.0.1:{listener.getsockname()[1]}", c.password, pipeline, 1 + COUNT)
    final = onlooker("GET", "balance")
    verdict(final in (b"970", b"1000"), f"one debit of 30 took the balance from 1000 to {final!r}")
