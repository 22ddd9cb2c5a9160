"""Promise: under overload bulk loads are slowed, and every command is answered within 4 s.

Many bulk loads stream to a router with one thread as fast as TCP lets them, and read their replies. The same user also sends
pipelines of 100 commands. Once the router begins to refuse, each bulk load takes a whole turn's refusals, so the line hardly
moves, and whoever has been in it for a second is neither served nor refused.

TLS=0 leaves out TLS. CONTROL=1 has 50 bulk loads in place of 600.
"""

import contextlib
import multiprocessing
import os
import re
import signal
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, Conn, enc, isolate, now, until, verdict
from kit_tls import CONTROL, certify, install, tls_conn, tls_flags

isolate()
TLS, LOADS = os.environ.get("TLS") != "0", 50 if CONTROL else int(os.environ.get("LOADS", 600))
SECONDS, SLACK_S = 20, 2


def connect(c: Cluster) -> Conn:
    return tls_conn(c, timeout=60) if TLS else c.conn(timeout=60)


def serves(c: Cluster) -> bool:
    try:
        return connect(c)("GET", "a") is None
    except OSError:
        return False


def load(c: Cluster, numbers: range, end: float) -> None:
    lots = {connect(c).socket: b"".join(enc("INCR", f"load{n}:{i}") for i in range(500)) for n in numbers}
    left = dict(lots)
    for socket in lots:
        socket.setblocking(False)
    blocked = contextlib.suppress(BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
    while now() < end:
        for socket, lot in lots.items():
            with blocked:
                for _ in range(100):
                    left[socket] = left[socket][socket.send(left[socket]) :] or lot
            with blocked:
                while socket.recv(1 << 16):
                    pass
        time.sleep(0.01)


def probe(conn: Conn, number: int, end: float) -> float:
    slowest = 0.0
    while (began := now()) < end:
        conn.pipe([("INCR", f"probe{number}:{i}") for i in range(100)])
        slowest = max(slowest, now() - began)
        time.sleep(0.1)
    return slowest


with Cluster(nodes=3, racks=3) as c:
    certify(c.scratch, "root", authority=True)
    install(c, *certify(c.scratch, "leaf", "root"))
    argv = c.processes["router1"]["argv"]
    argv += ["--threads", "1"]
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1", *(tls_flags(c) if TLS else []))
    until(lambda: serves(c), 20, "the router")
    end = now() + SECONDS
    for half in range(2):
        multiprocessing.Process(target=load, args=(c, range(half, LOADS, 2), end), daemon=True).start()
    with ThreadPoolExecutor(8) as pool:
        waits, monitor = [pool.submit(probe, connect(c), number, end) for number in range(8)], connect(c)
        while now() < end:
            time.sleep(4)
            print(
                *re.findall(
                    r"(?:line_wait_ms|commands_routed|failed_overloaded):\d+", monitor("INFO").decode()
                )
            )
        slowest = max(wait.result() for wait in waits)
    verdict(slowest < 4 + SLACK_S, f"the slowest pipeline of 100 commands took {slowest:.1f} s")
