"""A cursor works on its router until a restart, or until it "has issued about half a million newer ones".

Trigger: while one client is in the middle of a SCAN, another user with one prefix is given 10,000 cursors at
keys of 4 KiB.
Expected: the first client's cursor still works.
Got: "ERR invalid cursor". The bound is 32 MiB of keys, shared by all users, so it holds 500,000 only for keys
of 32 bytes.
CONTROL=1 uses keys of 32 bytes.
"""

import os
import signal
import time

from kit import Cluster, Conn, isolate, verdict

isolate()
LENGTH = 32 if os.environ.get("CONTROL") else 4096

with Cluster(nodes=3, racks=3, ranges=1) as c:
    password = c.cli(
        "user", "--users", c.dir / "users.toml", "add", "guest", "--prefix", "guest:"
    ).stdout.split()[-1]
    c.send(["router1"], signal.SIGHUP)
    time.sleep(1)
    conn, guest = c.conn(), Conn(c.routers[0], "guest", password)
    assert conn.pipe([("SET", f"a{n}", 1) for n in range(5)]) == [b"OK"] * 5
    assert guest("SET", "guest:".ljust(LENGTH, "x"), 1) == b"OK"
    cursor, _ = conn("SCAN", 0, "COUNT", 1)
    for _ in range(100):
        assert all(reply[0] != b"0" for reply in guest.pipe([("SCAN", 0, "COUNT", 1)] * 100))
    reply = conn("SCAN", cursor, "COUNT", 1)
    verdict(isinstance(reply, list), f"after 10,000 newer cursors, SCAN gave {reply!r}")
