"""A user that was removed, or lost the right to a key, goes on reading that key's new values.

Promise: "New rights hold at once, and the login stays. A new password or a removal ends it" (docs/use/clients.md).
Trigger: the user pipelines some reads of a large value with reads of a balance, and fetches the replies slowly. It is
then removed, and the router gets SIGHUP. Fifteen seconds later the balance gets a new value.
Expected: the user never sees that value. The reads that have not run are refused, or the connection is closed.
Happens: it reads the new value. Rights are checked when a command is parsed, and a read may wait for as long as large
replies keep coming. For a removed user that lasts 60 s, until the connection is closed for want of a login.
NARROW=1 keeps the user and takes away only that prefix. Nothing then ends it: WAIT=100 makes the write that much later.
CONTROL=1: the user fetches all replies before it is removed, and asks again afterwards.
"""

import os
import signal
import time

from kit import Cluster, Conn, Err, enc, isolate, now, until, verdict
from kit_clients_lab import CONTROL, MIB, add_user

isolate()
NARROW, WAIT_S, PAIRS = bool(os.environ.get("NARROW")), int(os.environ.get("WAIT", 15)), 600

with Cluster(nodes=3, racks=3, ranges=1) as c:
    admin, login = c.conn(), add_user(c, "ann", "--read-only")
    assert (
        admin.pipe([("SET", "{alice}:report", b"r" * MIB), ("SET", "{alice}:balance", "before")])
        == [b"OK"] * 2
    )
    ann, witness = Conn(c.routers[0], *login), Conn(c.routers[0], *login)
    pair = enc("GET", "{alice}:report") + enc("GET", "{alice}:balance")
    ann.socket.sendall(pair * PAIRS)
    seen = []

    def fetch() -> None:
        ann.read()
        seen.append(ann.read())

    while CONTROL and len(seen) < PAIRS:
        fetch()
    time.sleep(1)
    users = ("user", "--users", c.dir / "users.toml")
    assert c.cli(*users, "remove", "ann").returncode == 0
    if NARROW:
        rights = ("--read-only", "--prefix", "{alice}:report", "--password-stdin")
        assert c.cli(*users, "add", "ann", *rights, input=login[1]).returncode == 0
    c.send(["router1"], signal.SIGHUP)
    until(lambda: isinstance(witness("GET", "{alice}:balance"), Err), 10, "the new users are in force")
    changed = now()
    try:
        while now() < changed + WAIT_S:
            time.sleep(0.4)
            if len(seen) < PAIRS:
                fetch()
        assert admin("SET", "{alice}:balance", "after") == b"OK"
        ann.socket.sendall(pair)
        while len(seen) <= PAIRS and b"after" not in seen:
            fetch()
    except OSError as error:
        print("the connection ended:", repr(error))
    verdict(
        b"after" not in seen,
        f"{now() - changed:.0f} s after losing the right, ann's last read gave {seen[-1:]}",
    )
