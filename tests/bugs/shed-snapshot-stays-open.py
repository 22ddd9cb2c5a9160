"""A SNAPSHOT CREATE that has succeeded gives way like a read, so go-redis is told "nothing was written" of a snapshot that stays.

Promise: an attempt that got TRYAGAINLATER did nothing (K2), and a router drops a snapshot whose id it could not give.
Trigger: go-redis, at 10 Mbit/s, sends a SET, 4,000 GETs of 1,000 bytes, and SNAPSHOT CREATE. The range stalls for 2 s.
Expected: the id, or an error and no snapshot. Happens: TRYAGAINLATER, and the snapshot is open for an hour.
CONTROL=1: no stall.
"""

import os
import signal
import subprocess
import threading
import time

from kit import Cluster, Err, isolate, verdict

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    conn = c.conn()
    conn.pipe([("client", "setinfo", "LIB-NAME", "go-redis"), ("client", "setinfo", "LIB-VER", "9.24.1")])
    assert conn("set", "record", b"s" * 1000) == b"OK"
    for line in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 10mbit quantum 60000",
        "tc filter add dev lo parent 1: u32 match ip sport 6380 0xffff flowid 1:1",
    ):
        subprocess.run(line.split(), check=True)
    paused = [] if os.environ.get("CONTROL") else ["n1", "n2"]
    c.send(paused, signal.SIGSTOP)
    threading.Timer(2, c.send, (paused, signal.SIGCONT)).start()
    reply = conn.pipe([("set", "a", 1), *[("get", "record")] * 4000, ("snapshot", "create")])[-1]
    time.sleep(8)
    left = conn("snapshot", "list")
    verdict(not (isinstance(reply, Err) and left), f"it got {reply!r}, and 8 s later the list is {left}")
