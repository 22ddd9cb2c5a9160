"""Pipelines that repeat a GET take a router far past its bound on memory. A read-only login can use up all of it.

Promise: a router buffers 512 MiB for all connections, and a larger reply gets TRYAGAINLATER.
Trigger: 200 connections of a read-only user each pipeline 1,000 GETs of one key of 8 kB, and have yet to fetch the
replies. The nodes are slow for half a second meanwhile, as in a failover, so that all are in flight together.
Expected: the router keeps near its bound, and refuses or delays the rest.
Happens: each pipeline is folded into one GET. Its result of 8 kB passes the check for room however short memory is, and
only then is copied 1,000 times. The router buffers 8 MB for each connection, and takes about 3,000 MiB here.
CONTROL=1: each pipeline reads 1,000 different keys of that size, in one tag.
"""

import os
import signal
import time
from pathlib import Path

from kit import Cluster, Conn, enc, isolate, verdict
from kit_clients_lab import add_user, buffered_mib
from kit_gateway_lab import CONTROL, peak_mib

isolate()
# These are the script's own network's. The kernel would otherwise take megabytes of each connection's replies.
for way in "rw":
    Path(f"/proc/sys/net/ipv4/tcp_{way}mem").write_text("4096 65536 262144")
with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB", dead_after="10m") as c:
    keys, own, nodes = [f"{{r}}{number:03}" for number in range(1000)], c.conn(), c.named(role="node")
    assert set(own.pipe([("SET", key, b"r" * 8000) for key in keys])) == {b"OK"}
    login = add_user(c, "guest", "--read-only")
    readers = [Conn(c.routers[0], *login) for _ in range(200)]
    pipeline = b"".join(enc("GET", key if CONTROL else keys[0]) for key in keys)
    c.send(nodes, signal.SIGSTOP)
    for reader in readers:
        reader.socket.sendall(pipeline)
    time.sleep(0.5)
    c.send(nodes, signal.SIGCONT)
    time.sleep(5)
    if not c.runs("router1"):
        verdict(False, "the router has ended")
    peak = peak_mib(c.processes["router1"]["pid"])
    verdict(
        peak < min(1536, int(os.environ.get("MOST_MIB", 1536))),
        f"the router took {peak} MiB, and itself counts {buffered_mib(own)} MiB against its bound of 512",
    )
