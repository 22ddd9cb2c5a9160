"""A router whose disk hangs accepts no new clients once it must record a change of users or a purge.

Trigger: the router's syncs hang. It then gets a new user, or with VIA=purge a DELRANGE.
Expected: new clients log in and are served. The purge waits for its record, and runs only if that is saved in time.
CONTROL=1: the disk is sound.
"""

import os
import signal
import time

from kit import Cluster, Conn, Err, isolate, until, verdict
from kit_clients_lab import CONTROL, add_user
from kit_faults import faulty_disk

isolate()


def serves(c: Cluster) -> bool:
    try:
        return bool(c.conn()("SET", "a", 1) == b"OK")
    except OSError:
        return False


with Cluster(nodes=3, racks=3, ranges=1) as c:
    hang = c.scratch / "hang"
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1", env=faulty_disk("fsync fdatasync", "hangs", "/files", during=hang))
    until(lambda: serves(c), 20, "the router serves")
    purger = Conn(c.routers[0], *add_user(c, "purger", "--delete-spans"))
    time.sleep(2)
    assert not str(purger("DELRANGE", "x", "y")).startswith("NOLOG")
    if not CONTROL:
        hang.touch()
    if os.environ.get("VIA") == "purge":
        refusal = purger("DELRANGE", "a", "b")
        assert CONTROL or (isinstance(refusal, Err) and purger("GET", "a") == b"1"), refusal
    else:
        c.run("user", "--users", c.dir / "users.toml", "add", "another")
        c.send(["router1"], signal.SIGHUP)
    time.sleep(1)
    try:
        reply: object = c.conn(timeout=3)("SET", "c", 1)
    except TimeoutError as error:
        reply = error
    hang.unlink(missing_ok=True)
    verdict(reply == b"OK", f"a new client got {reply!r}")
