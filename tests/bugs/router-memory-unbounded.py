"""A router stops reading a connection at 64 MiB buffered, and keeps all of them within 512 MiB.

Trigger: in a healthy cluster, a user who may only read one prefix opens 40 connections. Each sends 20 KB:
nine transactions of one GET and 250 COMMANDs.
Expected: the router's memory stays near its bounds (512 MiB of buffers and 256 MiB of requests). The script
allows 1.5 GiB.
Got: over 2.5 GiB, about 65 MB for each connection, and none is closed. At EXEC a transaction's ready-made
replies are no longer counted. PLAIN=1 shows a second way, with no MULTI: the bounds are looked at only after
a whole turn's reading.
CONTROL=1 sends PING in place of COMMAND.
"""

import os
import re
import signal
import time
from pathlib import Path

from kit import Cluster, Conn, isolate, until, verdict

isolate()
CONTROL, PLAIN, CONNECTIONS = bool(os.environ.get("CONTROL")), bool(os.environ.get("PLAIN")), 40

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    password = c.cli(
        "user", "--users", c.dir / "users.toml", "add", "guest", "--read-only", "--prefix", "guest:"
    ).stdout.split()[-1]
    c.send(["router1"], signal.SIGHUP)
    time.sleep(1)
    admin = c.conn()
    until(lambda: admin("SET", "k", 0) == b"OK", 20, "the range serves")
    guests = [Conn(c.routers[0], "guest", password) for _ in range(CONNECTIONS)]
    queued = b"GET guest:1\r\n" + (b"PING\r\n" if CONTROL else b"COMMAND\r\n") * 250
    payload = (queued if PLAIN else b"MULTI\r\n" + queued + b"EXEC\r\n") * 9
    peak_mib = lambda: (
        int(
            re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{c.processes['router1']['pid']}/status").read_text())[
                0
            ]
        )
        >> 10
    )
    before = peak_mib()
    for guest in guests:
        guest.socket.sendall(payload)
    time.sleep(5)
    print(
        f"sent {len(payload) * CONNECTIONS} bytes;",
        *re.findall(r"evicted_clients:\d+", admin("INFO").decode()),
    )
    verdict(peak_mib() < 1536, f"the router's peak memory went from {before} to {peak_mib()} MiB")
