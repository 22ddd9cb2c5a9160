"""A drill that is interrupted while it plays a lying node leaves the cluster whole.

Promise: docs/trust/drills.md. Drills can follow one another on one cluster.
Trigger: SIGINT once `denied-write` has paused a voter and had a write acknowledged without it.
Got: the node returned, recalled what the drill had claimed in its name, and waited for `draft vouch`.
CONTROL=1 lets the drill end by itself.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from kit import BIN, Cluster, isolate, now, until, verdict

isolate()

with Cluster(nodes=4, racks=4, ranges=4, memory="128MiB") as c:
    pids = [it["pid"] for it in json.loads((c.dir / "cluster.json").read_text())["processes"]]

    def has_paused_one() -> bool:
        stats = [Path(f"/proc/{pid}/stat") for pid in pids]
        return any(") T " in stat.read_text() for stat in stats if stat.exists())

    argv = [BIN / "countersign-drill", "denied-write", "--no-load", "--dir", c.dir]
    drill = c.spawn(argv, stdout=subprocess.DEVNULL)
    until(has_paused_one, 60, "a paused voter")
    until(lambda: not has_paused_one(), 60, "its return")
    time.sleep(0.5)
    if not os.environ.get("CONTROL"):
        drill.send_signal(signal.SIGINT)
    drill.wait(120)
    time.sleep(3)

    def problems() -> list[str]:
        health = json.loads(c.cli("health", "--json", "--dir", c.dir).stdout)
        return [it["code"] for it in health["problems"] if it["live"]]

    end = now() + 20
    until(lambda: not problems() or now() > end, 60, "the cluster's health")
    verdict(not problems(), f"the drill left {problems()}")
