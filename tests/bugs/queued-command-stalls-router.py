"""No user can stall a router, and a lone small command gets through.

Trigger: a read-only user opens 200 connections, and sends MULTI and 90 KB of `COMMAND` on each. Each builds a
large reply, which the doomed or full transaction drops, so no bound on held bytes ends the read. The router
has one thread.
Expected: another user's GET is answered within 4 s. CONTROL=1 sends PING in place of COMMAND.
"""

import os
import signal
import time

from kit import Cluster, Conn, Err, isolate, now, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    argv = c.processes["router1"]["argv"]
    argv += ["--threads", "1"]
    password = c.cli("user", "--users", c.dir / "users.toml", "add", "reader", "--read-only").stdout.split()[
        -1
    ]
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1")
    time.sleep(2)
    conn, worst, errors = c.conn(timeout=60), 0.0, set()
    until(lambda: conn("SET", "k", 1) == b"OK", 20, "the range serves")
    others = [Conn(c.routers[0], "reader", password) for _ in range(200)]
    for other in others:
        other.socket.sendall(
            b"MULTI\r\n" + (b"PING\r\n" if os.environ.get("CONTROL") else b"COMMAND\r\n") * 10_000
        )
    end = now() + 10
    while now() < end:
        start, reply = now(), conn("GET", "k")
        worst = max(worst, now() - start)
        errors |= {reply} if isinstance(reply, Err) else set()
        time.sleep(0.02)
    verdict(worst < 4.5 and not errors, f"the slowest GET took {worst:.1f} s; errors: {errors}")
