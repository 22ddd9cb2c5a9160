"""A faulty users file never replaces the one in force. A command beyond a user's rights gets NOPERM.

Trigger: a copy of the users file is cut short (a full disk, a broken transfer, or SIGHUP during the copy),
and the router gets SIGHUP. Each length from the last user's hash on is tried. Expected: a user who may only
read under `report:` never writes `ledger:total`.
What happens: each right that is missing defaults to open, so at several lengths the file loads, and that user
reads or writes every key.
CONTROL=1 leaves the file whole.
"""

import os
import signal
import time

from kit import Cluster, Conn, Err, isolate, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2) as c:
    path = c.dir / "users.toml"
    password = c.cli(
        "user", "--users", path, "add", "reports", "--read-only", "--prefix", "report:"
    ).stdout.strip()
    whole, reads, writes = path.read_bytes(), [], []
    start = whole.index(b"\n", whole.rindex(b"password_hash"))
    c.send(["router1"], signal.SIGHUP)
    time.sleep(0.5)
    for length in range(start, min(start + 60, len(whole))):
        path.write_bytes(whole if os.environ.get("CONTROL") else whole[:length])
        c.send(["router1"], signal.SIGHUP)
        time.sleep(0.25)
        conn = Conn(c.routers[0], "reports", password)
        reads += [] if isinstance(conn("GET", "ledger:total"), Err) else [length]
        writes += [] if isinstance(conn("SET", "ledger:total", 0), Err) else [length]
    verdict(
        not reads and not writes,
        f"of a file of {len(whole)} bytes, it read another's key at the lengths {reads}, and wrote it at {writes}",
    )
