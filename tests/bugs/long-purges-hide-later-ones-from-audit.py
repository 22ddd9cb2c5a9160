"""A user with --delete-spans keeps a purge out of the audit for days, and with it every change of users. Nothing says so.

Promise: docs/trust/command-log.md: `audit --list` shows each purge with its user, and each change of users. Only "past
about 1,000 purges in a burst" are they merely counted. A stolen password gives only that user's rights.
Trigger: 100 DELRANGEs of empty spans with ends of 4,000 bytes. Then a real one, and a new user.
Expected: the audit shows the real purge, or at least counts it, and shows the new user. Or else `health` warns.
Happens: it shows 34 of the empty ones and nothing later, with "0 violations", and `health` is ok. Records wait in order,
for 32 bytes a second. So these come after 5 hours, and behind 1,000 such purges after 3 days.
CONTROL=1: the same purges, with short ends.
"""

import os
import signal
import time

from kit import Cluster, isolate, now, until, verdict
from kit_operators import fill, must

isolate()

LENGTH = 4 if os.environ.get("CONTROL") else 4000

with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as c:

    def add_user(*words: str) -> None:
        must(
            c.cli(
                "user", "--users", c.dir / "users.toml", "add", *words, "--password-stdin", input=c.password
            )
        )
        c.send(["router1"], signal.SIGHUP)

    add_user("purger", "--delete-spans")
    conn = c.conn()
    until(lambda: conn("AUTH", "purger", c.password) == b"OK", 10, "the user")
    fill(conn, ((f"ledger:{number}", 1) for number in range(100)))
    for number in range(100):
        conn("DELRANGE", f"x{number}" + "a" * LENGTH, f"x{number}" + "b" * LENGTH)
    time.sleep(2)
    if (reply := conn("DELRANGE", "ledger:", "ledger;")) != b"OK":
        verdict(True, f"the purge gets {reply}")
    assert conn("GET", "ledger:1") is None
    add_user("mallory")

    start = now()
    while now() - start < 70:
        time.sleep(3)
        audit, health = c.cli("audit", "--list").stdout, c.cli("health")
        if health.returncode or ("mallory" in audit and ("ledger:" in audit or "unlisted" in audit)):
            verdict(True, f"the audit shows them, or health says: {health.stdout[:200]}")
    verdict(
        False,
        f"after 70 s the audit has neither the purge nor the user, and health is ok: {audit.splitlines()[-1]}",
    )
