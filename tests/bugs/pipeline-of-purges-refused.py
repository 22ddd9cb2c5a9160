"""A deep pipeline is slowed and not refused, in an idle cluster ("about 128 round trips" in clients.md).

Trigger: one pipeline of 200 DELRANGEs, each of which crosses 32 empty ranges, and after each a SET.
Expected: OK for all, as when they are sent one by one. Got: a waiting request counts as half a round trip however many
ranges it crosses, so all begin their time together. One gets PARTIAL, and all behind it TRYAGAIN.
CONTROL=1 sends them one by one.
"""

import collections
import os
import signal
import tempfile
import time

from kit import Cluster, Conn, isolate, now, until, verdict

isolate()
N, RANGES = int(os.environ.get("COUNT", "200")), int(os.environ.get("RANGES", "32"))

with tempfile.NamedTemporaryFile("w") as keys:
    keys.write("".join(f"log:{n:03}\n" for n in range(1, RANGES)))
    keys.flush()
    with Cluster(nodes=3, racks=3, split_keys=keys.name, dead_after="10m", memory="256MiB") as c:
        added = c.cli("user", "--users", c.dir / "users.toml", "add", "purger", "--delete-spans")
        c.send(["router1"], signal.SIGHUP)
        time.sleep(1)
        conn, purge = Conn(c.routers[0], "purger", added.stdout.split()[-1]), ("DELRANGE", "log:", "log;")
        until(lambda: conn(*purge) == b"OK", 20, "the ranges serve")
        commands, began = [it for n in range(N) for it in (purge, ("SET", f"done:{n}", 1))], now()
        got = [conn(*it) for it in commands] if os.environ.get("CONTROL") else conn.pipe(commands)
        replies = collections.Counter(str(it).split()[0] for it in got)
        verdict(set(replies) == {"b'OK'"}, f"in {now() - began:.1f} s: {dict(replies)}")
