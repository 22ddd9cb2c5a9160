"""After an upgrade beside a down node, that node's return has a sound disk reported as old, and fenced
beyond any vouch.

Promise: `disk-old` is for a disk that was put back, and `draft vouch` ends the wait of a sound one.
Trigger: on 0.3.0, n3 is stopped for repairs, and n1 is restarted once. The cluster is upgraded by the
changelog's steps, and serves. Later n2 fails, and n3 is started.
Expected: no disk alert, and service, at once or after a vouch. Happens: n3 names the start of n1 that it saw
last. 0.3.0 kept no list of starts, so n1 takes it for a stranger's, reports `disk-old`, and waits for n2 for
good.
CONTROL=1: n1 is not restarted. RESTARTS=33 with COUNTERSIGN_OLD naming the previous release's programs shows
it from there, where the list had 32 places.
"""

import os
import signal
import time

from kit import BIN, OLD, Cluster, Err, isolate, until, verdict
from kit_operators import patiently

isolate()

with Cluster(bin_dir=OLD, nodes=3, racks=3, ranges=2, dead_after="10m", memory="128MiB") as c:
    assert patiently(c, 20, "SET", "balance", 70) == b"OK"
    time.sleep(2)
    c.stop(["n3"], signal.SIGTERM)
    for _ in range(0 if os.environ.get("CONTROL") else int(os.environ.get("RESTARTS", 1))):
        c.stop(["n1"], signal.SIGTERM)
        c.start("n1")
        time.sleep(0.4)
    assert patiently(c, 90, "GET", "balance") == b"70"
    time.sleep(2)
    up = [name for name in c.processes if name != "n3"]
    c.stop(["n1", "n2"], signal.SIGTERM)
    c.stop([name for name in up if c.runs(name)], signal.SIGTERM)
    c.bin = BIN
    for name in c.named(role="node"):
        c.processes[name]["argv"] += (
            [] if "--run-dir" in c.processes[name]["argv"] else ["--run-dir", str(c.dir / "run" / name)]
        )
    for name in up:
        c.start(name)
    assert patiently(c, 20, "GET", "balance") == b"70"
    until(
        lambda: not c.cli("draft", "upgrade", "--purger", "router1", "--out", c.scratch / "trial").returncode,
        40,
        "a draft",
    )
    c.enact("upgrade", "--purger", "router1")
    time.sleep(3)

    c.stop(["n2"])
    time.sleep(1)
    c.start("n3")
    if isinstance(reply := patiently(c, 5, "GET", "balance"), Err):
        c.enact("vouch")
        reply = patiently(c, 20, "GET", "balance")
    alerts = [alert for alert in c.ask("alerts") if alert["kind"] == "disk-old"]
    print(c.cli("alerts").stdout, c.cli("health").stdout)
    verdict(reply == b"70" and not alerts, f"GET -> {reply!r}; {len(alerts)} disk-old")
