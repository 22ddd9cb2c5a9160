"""After a router has taken some thousands of users, `audit` shows no new user and no purge's user for a long time.

Promise: `audit` shows purges with their users, and changes of users (docs/trust/command-log.md). No page limits users.
Trigger: the users file gains 6,000 merchants. Later a user is added, purges some keys, and is removed.
Expected: `audit` names that user within 30 s, or `health` says that records are behind, or the file is refused.
Happens: after a burst of 256 KiB a router records 32 bytes a second, oldest first. `audit` passes with no trace of the
user, and `health` is ok. The records wait only in the router's folder.
CONTROL=1: 60 merchants.
"""

import os
import signal
import time

from kit import Cluster, Conn, isolate, now, verdict

isolate()

MERCHANTS = 60 if os.environ.get("CONTROL") else 6_000

with Cluster(nodes=3, racks=3, ranges=4) as c:
    users = c.dir / "users.toml"

    def reload(seconds: float) -> None:
        c.send(["router1"], signal.SIGHUP)
        time.sleep(seconds)

    merchants = "".join(
        f'[[user]]\nname = "merchant{number:05}"\nsalt = "{os.urandom(32).hex()}"\n'
        f'password_hash = "{os.urandom(32).hex()}"\nprefixes = ["{{merchant{number:05}}}"]\n'
        "read_only = false\nadd_only = false\nwrite_once = []\ndelete_spans = false\n\n"
        for number in range(MERCHANTS)
    )
    users.write_text(users.read_text().replace("# End of", merchants + "# End of"))
    reload(20)
    if (health := c.cli("health")).returncode:
        verdict(True, f"`health` warns: {health.stdout}")
    password = c.cli("user", "--users", users, "add", "mallory", "--delete-spans", check=True).stdout.strip()
    reload(3)
    assert (
        Conn(c.routers[0], "mallory", password).pipe([("SET", "b", 1), ("DELRANGE", "a", "c")]) == [b"OK"] * 2
    )
    c.cli("user", "--users", users, "remove", "mallory", check=True)
    reload(0)
    deadline = now() + 30
    while "mallory" not in (audit := c.cli("audit", "--list", check=True).stdout) and now() < deadline:
        time.sleep(2)
    health = c.cli("health")
    print(f"{audit.count('add-user')} users are recorded; health: {health.stdout.strip()}")
    verdict(
        "mallory" in audit or health.returncode, f"`audit` names the purger {audit.count('mallory')} times"
    )
