""" "A router logs every login, refusal and DELRANGE".

Trigger: an add-only user sends a SET of a record that exists, and resets its connection without waiting for
the reply.
Expected: the refusal is in the access log, as it is when the client waits.
Got: no line. The record waits in the connection's session for the range's answer, and goes with the
connection.
CONTROL=1 waits for each reply.
"""

import os
import signal
import socket
import struct
import time

from kit import Cluster, Conn, enc, isolate, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    password = c.cli("user", "--users", c.dir / "users.toml", "add", "recorder", "--add-only").stdout.split()[
        -1
    ]
    c.send(["router1"], signal.SIGHUP)
    time.sleep(1)
    assert c.conn()("SET", "record", "true") == b"OK"
    nodes = c.named(role="node")
    for _ in range(10):
        conn = Conn(c.routers[0], "recorder", password)
        c.send(
            nodes, signal.SIGSTOP
        )  # For 50 ms, only so that the router surely reads the command before the reset.
        conn.socket.sendall(enc("SET", "record", "forged"))
        time.sleep(0.03)
        if not os.environ.get("CONTROL"):
            conn.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            conn.close()
        time.sleep(0.02)
        c.send(nodes, signal.SIGCONT)
        assert not os.environ.get("CONTROL") or conn.read().startswith("NOPERM")
        time.sleep(0.2)
    time.sleep(1)
    assert c.conn()("GET", "record") == b"true"
    logged = sum('"refused"' in line and '"record"' in line for line in open(c.processes["router1"]["log"]))
    verdict(logged == 10, f"{logged} of 10 refused overwrites are in the access log")
