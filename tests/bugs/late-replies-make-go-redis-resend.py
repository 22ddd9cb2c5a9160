"""Variants of `held-replies-still-make-go-redis-resend`, with replies that do not exist yet while the pipeline is stuck.

Promise: no error or delay of a running router makes go-redis resend a write that succeeded (docs/use/clients.md).
Trigger: a pipeline has a debit in a sound range, and then by KIND:
  `refusals`: 40,000 GETs of a short value in a range that is down, at 10 Mbit/s. Each gets an error of 63 bytes or more, in
              place of 7, and all those leave after 3.25 s;
  `late`:     4,000 GETs of 800 bytes in a range that stalls for 3 s, at 10 Mbit/s;
  `deep`:     no fault at all. 30,000 pairs of INCR and RANGE in one tag, at 10 Mbit/s, of which the router refuses most after 3.25 s.
Expected: one debit. Happens: the replies take over 5 s, so the client sends the pipeline again.
CONTROL=1: no range is down, and the link is the same. For `deep`, the link is fast.
"""

import contextlib
import os
import signal
import socket
import threading
import time

from kit import Cluster, Conn, Err, enc, isolate, now, until, verdict

isolate()
KIND = os.environ.get("KIND", "refusals")
BYTES_PER_S = 1_250_000 * (100 if KIND == "deep" and os.environ.get("CONTROL") else 1)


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


with Cluster(nodes=6, racks=3, ranges=16, dead_after="10m", balance_moves_per_minute=0) as c:
    voters = {key: set(c.ask("locate", key)["voters"]) for key in (f"key:{n:x}8" for n in range(16))}
    down = "key:08"
    paused = sorted(voters[down])[:2]
    sound = next(key for key, names in voters.items() if len(names & set(paused)) < 2)
    onlooker, balance = c.conn(), sound + "balance"
    size, count = {"refusals": (1, 40_000), "late": (800, 4000), "deep": (1, 60_000)}[KIND]
    assert onlooker("SET", down, b"s" * size) == b"OK"
    rest = enc("get", down) * count
    if KIND == "deep":
        rest = (enc("incr", "{a}n") + enc("range", "{a}x", "{a}y")) * (count // 2)
    pipeline = enc("decrby", balance, 30) + rest
    is_down = KIND != "deep" and not os.environ.get("CONTROL")
    if is_down:
        c.send(paused, signal.SIGSTOP)
    until(lambda: onlooker("SET", balance, 1000) == b"OK", 30, "the sound range")
    if is_down and KIND == "late":
        threading.Timer(3, c.send, (paused, signal.SIGCONT)).start()
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=link, args=(listener, c.routers[0]), daemon=True).start()
    as_go_redis(f"127.0.0.1:{listener.getsockname()[1]}", c.password, pipeline, 1 + count)
    final = onlooker("GET", balance)
    verdict(final == b"970", f"one debit of 30 took the balance from 1000 to {final!r}")
