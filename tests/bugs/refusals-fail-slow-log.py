"""A slow log holds up only the writes that wait for it, and no user gets others' writes refused.

Trigger: the log is a pipe that is read steadily at 1 MB a second.
A read-only user with a prefix sends 500 `GET`s of a binary key of 4 KiB that is not its own, once.
Got: the burst of 2 MiB of keys is 10 MB of lines, and others' SETs get NOLOG. CONTROL=1 uses a key of 40 bytes.
"""

import collections
import os
import time

from kit import Cluster, Conn, isolate, now, until, verdict
from kit_slow_log import restart_on_slow_log

isolate()
KEY = bytes.fromhex(os.environ.get("BYTE", "ff")) * int(
    os.environ.get("PAD", "40" if os.environ.get("CONTROL") else "4096")
)
COUNT = int(os.environ.get("COUNT", "500"))

with Cluster(nodes=3, racks=3, ranges=1) as c:
    added = c.cli("user", "--users", c.dir / "users.toml", "add", "ann", "--read-only", "--prefix", "report:")
    restart_on_slow_log(c)
    teller, ann = c.conn(), Conn(c.routers[0], "ann", added.stdout.split()[-1])
    until(lambda: teller("SET", "k", 1) == b"OK", 20, "the range serves")
    assert all(ann("GET", KEY).startswith("NOPERM") for _ in range(COUNT))
    began, replies, failed_until = now(), collections.Counter[str](), 0.0
    while now() < began + 12:
        reply = teller("SET", "k", 2)
        replies[str(reply).split()[0]] += 1
        failed_until = failed_until if reply == b"OK" else now() - began
        time.sleep(0.2)
    verdict(not failed_until, f"another user's SETs got {dict(replies)}, and failed for {failed_until:.1f} s")
