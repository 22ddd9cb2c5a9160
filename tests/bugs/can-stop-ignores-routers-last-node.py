"""`can-stop` lets a node go although it is the only copy that any router reaches.

Promise: "Stopping a node with SIGTERM fails no request", where `can-stop` has allowed it (O1, O18).
Trigger: the only router is cut off from n2 and n3, and serves through n1. The approvers know of both cuts.
Happens: `can-stop n1` says "safe to stop". After that stop, every request fails.
CONTROL=1: the router is cut off from n2 alone.
"""

import os
import signal
import time

from kit import Cluster, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB", dead_after="10m") as c:
    c.prepare_cuts(["router1"])
    c.cut(*[("router1", node) for node in (["n2"] if os.environ.get("CONTROL") else ["n2", "n3"])])
    client = c.conn()
    until(lambda: client("SET", "key", 1) == b"OK", 30, "a write beside the cuts")
    time.sleep(12)
    assert all(client("SET", "key", 2) == b"OK" and client("GET", "key") == b"2" for _ in range(20))
    codes = [problem["code"] for problem in c.ask("health")["problems"]]
    if c.cli("can-stop", "n1").returncode:
        verdict(True, "can-stop refuses")
    c.stop(["n1"], signal.SIGTERM)
    time.sleep(5)
    reply = client("SET", "key", 3)
    verdict(
        reply == b"OK",
        f"health listed {codes}, can-stop n1 succeeded, and 5 s after the stop SET gives {reply!r}",
    )
