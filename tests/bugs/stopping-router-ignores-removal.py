"""A stopping router ignores SIGHUP, so a removed user goes on reading new values for up to five minutes.

Promise: "New rights hold at once. A new password or a removal ends [the login]."
Trigger: a user pipelines reads of a large value and of a balance, and fetches the replies slowly. The router gets SIGTERM,
and waits for it. The user is then removed, and all routers get SIGHUP. Five seconds later the balance gets a new value.
Expected: the user never sees that value.
Happens: it does, since a stop looks at no signal.
CONTROL=1: no SIGTERM.
"""

import contextlib
import signal
import time

from kit import Cluster, Conn, Err, enc, isolate, until, verdict
from kit_clients_lab import CONTROL, MIB, add_user

isolate()
PAIRS, REPORT, BALANCE = 300, "{alice}:report", "{alice}:balance"

with Cluster(nodes=3, racks=3, ranges=1, routers=2) as c:
    admin, login = c.conn(1), add_user(c, "ann")
    assert admin.pipe([("SET", REPORT, b"r" * MIB), ("SET", BALANCE, "before")]) == [b"OK"] * 2
    ann, witness = Conn(c.routers[0], *login), Conn(c.routers[1], *login)
    assert ann("SET", "ann", 1) == b"OK"
    ann.socket.sendall((enc("GET", REPORT) + enc("GET", BALANCE)) * PAIRS)
    time.sleep(1)
    if not CONTROL:
        c.send(["router1"], signal.SIGTERM)
    time.sleep(0.5)
    assert c.cli("user", "--users", c.dir / "users.toml", "remove", "ann").returncode == 0
    c.send(c.named(role="router"), signal.SIGHUP)
    until(lambda: isinstance(witness("GET", BALANCE), Err), 10, "the removal")
    seen = []
    with contextlib.suppress(OSError):
        for number in range(PAIRS):
            if number < 25:
                time.sleep(0.2)
            elif number == 25:
                assert admin("SET", BALANCE, "after") == b"OK"
            ann.read()
            seen.append(ann.read())
    verdict(b"after" not in seen, f"{seen.count(b'after')} reads gave a value written 5 s after the removal")
