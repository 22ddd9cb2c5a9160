"""In an outage of the nodes, writes get NOLOG from a router whose access log is sound.

Promise: NOLOG means "this router cannot write its access log. Use another" (commands.md). A command that runs
out of time behind others gets TRYAGAIN, which clients send again.
Trigger: the nodes pause. A pipeline has two listings, and then a DELRANGE, or with --log-writes any write.
Expected: TRYAGAIN for all.
Got: the write begins when its time is up. Its line is now always still to be synced, so it gets NOLOG.
CONTROL=1 has the router log to /dev/null, which is never synced.
"""

import os
import signal
import time

from kit import Cluster, Conn, enc, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2, dead_after="10m", memory="128MiB") as c:
    password = c.cli(
        "user", "--users", c.dir / "users.toml", "add", "purger", "--delete-spans"
    ).stdout.split()[-1]
    c.stop(["router1"], signal.SIGTERM)
    argv = c.processes["router1"]["argv"]
    if os.environ.get("CONTROL"):
        argv[argv.index("--log-file") + 1] = "/dev/null"
    c.start("router1", "--log-writes")
    time.sleep(2)
    writes = [("DELRANGE", "a", "b"), ("SET", "k", 1), ("INCR", "n")]
    conns = [Conn(c.routers[0], "purger", password) for _ in writes]
    until(lambda: conns[0]("SET", "k", 0) == b"OK", 20, "the ranges serve")
    c.send(c.named(role="node"), signal.SIGSTOP)
    for conn, write in zip(conns, writes, strict=True):
        conn.socket.sendall(2 * enc("RANGE", "a", "z") + enc(*write))
    got = {write[0]: [conn.read() for _ in range(3)][-1] for conn, write in zip(conns, writes, strict=True)}
    c.send(c.named(role="node"), signal.SIGCONT)
    verdict(all(str(reply).startswith("TRYAGAIN") for reply in got.values()), f"the writes got {got}")
