"""ioredis 6 logs in with `hello` in small letters, so without CLIENT SETINFO a stop now takes it for go-redis 9 for good.

Promise: clients may change routers at any time, and a stop gives way (K14, K22, O2). Before, such a connection ended after 11 s.
Trigger: ioredis 6 with `disableClientInfo`, shared by callers that make 20 requests a second. Its router gets SIGTERM.
Expected: the connection ends within about 11 s, so that the client goes to another router, and the router exits.
Happens: every request gets TRYAGAINLATER for five minutes. WAIT sets how long this script watches (30 s).
IOREDIS=folder runs the real library from that folder's node_modules. CONTROL=1: the client gives its name.
"""

import contextlib
import os
import signal
import subprocess
import threading
import time

from kit import Cluster, Conn, enc, isolate, now, verdict

isolate()
CONTROL, WAIT = bool(os.environ.get("CONTROL")), float(os.environ.get("WAIT", 30))
REAL = """const r = new (require("ioredis"))({port: 6380, password: process.argv[1], disableClientInfo: !process.env.CONTROL});
const n = {}, add = k => n[k] = (n[k] || 0) + 1; r.on("error", () => {});
setInterval(() => r.incr("a").then(() => add("ok"), e => add(e.message.slice(0, 30))), 50);
process.on("SIGTERM", () => (console.log(n), process.exit()));"""


def call(conn: Conn) -> None:
    with contextlib.suppress(OSError):
        while True:
            conn.socket.sendall(enc("incr", "a"))
            time.sleep(0.05)


def fetch(conn: Conn) -> None:
    with contextlib.suppress(OSError):
        while conn.input.readline():
            pass
    conn.socket.shutdown(2)


with Cluster(nodes=3, racks=3, ranges=1) as c:
    node = None
    if folder := os.environ.get("IOREDIS"):
        node = subprocess.Popen(["node", "-e", REAL, "--", c.password], cwd=folder)
    else:
        conn = Conn(c.routers[0], timeout=None)
        conn.socket.sendall(enc("hello", 3, "AUTH", "default", c.password))
        if CONTROL:
            conn.socket.sendall(enc("client", "SETINFO", "LIB-NAME", "ioredis"))
        for work in (call, fetch):
            threading.Thread(target=work, args=(conn,), daemon=True).start()
    time.sleep(2)
    c.send(["router1"], signal.SIGTERM)
    began = now()
    while c.runs("router1") and now() < began + WAIT:
        time.sleep(0.1)
    took = now() - began
    if node:
        node.terminate()
        node.wait()
    verdict(
        took < WAIT, f"{took:.1f} s after SIGTERM the router {'still runs' if took >= WAIT else 'had exited'}"
    )
