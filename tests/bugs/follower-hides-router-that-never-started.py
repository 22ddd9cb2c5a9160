"""A standby's follower hides a dead router from `health`, once the approvers have restarted.

Promise: `health` lists `routers-down` while a router is down (O13). This is a variant of `standby-follower-hides-dead-router`.
Trigger: every process of a standby is restarted, as in an upgrade, and router1 does not come back. The follower has its key.
Happens: approvers tell a tool from its router only if they have heard that router since their own start. So `health` is ok.
CONTROL=1: no follower runs.
"""

import os
import subprocess
import time
from typing import Any

from kit import BIN, Cluster, isolate, verdict
from kit_feed import make_standby
from kit_store_lab import stop_all

isolate()
SMALL: dict[str, Any] = {"nodes": 3, "racks": 3, "ranges": 2, "memory": "128MiB"}

with Cluster(**SMALL, feeders=1) as first, Cluster(**SMALL, routers=2, port=6500, base_port=7500) as c:
    options = make_standby(first, c)
    stop_all(c)
    for name in set(c.processes) - {"router1"}:
        c.start(name)
    c.run("status", "--wait", "1m")
    if not os.environ.get("CONTROL"):
        c.spawn([BIN / "countersign", "standby", "follow", *options], stderr=subprocess.DEVNULL)
    time.sleep(10)
    codes = [problem["code"] for problem in c.ask("health")["problems"]]
    verdict("routers-down" in codes, f"router1 is down, and health lists {codes}")
