"""When a write fails, so do its tag's later writes that reached the router before
that reply left.

Trigger: a router with --log-writes logs to a pipe whose reader pauses for over 2 s. A client sends `SET
{a}state older`, a SCAN (or anything that runs alone) and `SET {a}state newer`, while an earlier read of the
connection waits 0.4 s for its range.
Expected: if the first write gets NOLOG, the second does not run. Got: NOLOG, then OK. Sending the first
again, on another router as the manual says, puts the older value over the newer.
CONTROL=1 never pauses the reader.
"""

import os
import signal
import subprocess
import threading
import time

from kit import Cluster, Err, enc, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    argv, nodes = c.processes["router1"]["argv"], c.named(role="node")
    del argv[argv.index("--log-file") : argv.index("--log-file") + 2]
    c.stop(["router1"], signal.SIGTERM)
    router, reading = c.start("router1", "--log-writes", stderr=subprocess.PIPE), threading.Event()
    reading.set()

    def read() -> None:
        assert router.stderr
        while reading.wait() and os.read(router.stderr.fileno(), 1 << 16):
            pass

    threading.Thread(target=read, daemon=True).start()
    time.sleep(2)
    conn = c.conn()
    until(lambda: conn("SET", "k", 1) == b"OK", 20, "the range serves")
    if not os.environ.get("CONTROL"):
        reading.clear()
        until(lambda: str(conn("SET", b"f" * 4000, 1)).startswith("NOLOG"), 20, "the log fails")
    c.send(nodes, signal.SIGSTOP)
    conn.socket.sendall(
        enc("GET", "k") + enc("SET", "{a}state", "older") + enc("SCAN", 0) + enc("SET", "{a}state", "newer")
    )
    time.sleep(0.2)
    reading.set()
    time.sleep(0.2)
    c.send(nodes, signal.SIGCONT)
    _, older, _, newer = (conn.read() for _ in range(4))
    verdict(
        not (isinstance(older, Err) and newer == b"OK"),
        f"the first write got {older!r}, and the second {newer!r}",
    )
