"""With one follower's disk full, a router whose numbers are below a range's floor can never write to that range.

Promise: one failed copy stops no range, and no date is trusted.
Trigger: router1 has in the past been started with its date a day ahead, until the range has dropped one of its
threads. Its date is right again, and it restarts and serves. Then one follower's disk fills up, and router1
restarts once more.
Expected: its writes succeed, as they do if that follower is killed instead.
Got: the leader holds each "forgotten" until every voter that it hears has matched the entry, which the full one never
does. So the router never learns the floor, and every write gets UNKNOWN after 3.5 s, for as long as the disk is full.
CONTROL=1 kills the follower instead. CONTROL=2 fills the disk, but no date was ever wrong.
"""

import collections
import os
import signal
import struct
import time

from kit import Cluster, Err, isolate, now, until, verdict
from kit_faults import shifted_date
from kit_operators import patiently
from kit_store import free, full_nodes, own_disk

isolate()
CONTROL = os.environ.get("CONTROL")

with Cluster(nodes=3, racks=3, ranges=1, routers=2, dead_after="10m", memory="256MiB") as c:

    def restart(threads: int, **options: object) -> None:
        c.stop(["router1"], signal.SIGTERM)
        argv = c.processes["router1"]["argv"]
        if "--threads" in argv:
            del argv[argv.index("--threads") : argv.index("--threads") + 2]
        c.start("router1", "--threads", threads, **options)
        assert not isinstance(patiently(c, 15, "GET", "ready"), Err)

    own_disk(c, "n3", 400)
    offset = c.scratch / "offset"
    offset.write_bytes(struct.pack("q", 0 if CONTROL == "2" else 86_400))
    for _ in range(18):
        restart(16, env=shifted_date(offset))
        for conn in [c.conn() for _ in range(32)]:
            conn("SET", "early", 1)
            conn.close()
    restart(1)
    other = c.conn(1)
    until(lambda: c.conn()("INCR", "n") == 1 or c.conn()("SET", "n", 1) == b"OK", 20, "router1 serves")
    until(lambda: other("SET", "k", 1) == b"OK", 20, "router2 serves")

    if CONTROL == "1":
        c.stop(["n3"])
    else:
        with open(f"{c.processes['n3']['data_dir']}/something-else", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, (free(c, "n3") - 30) << 20)
        until(lambda: (other("SET", "k", os.urandom(100_000)), full_nodes(c))[1], 30, "a full disk")
    for n in range(int(os.environ.get("LOAD", "100"))):
        other("SET", f"load{n}", os.urandom(500_000))
    time.sleep(3)
    restart(1)
    conn, end = c.conn(), now() + 30
    replies: collections.Counter[str] = collections.Counter()
    while now() < end and replies["ok"] < 100:
        reply = conn("INCR", "n")
        replies[reply.split()[0] if isinstance(reply, Err) else "ok"] += 1
    verdict(
        replies["ok"], f"router1's writes in 30 s: {dict(replies)}; router2 gets {other('SET', 'k', 1)!r}"
    )
