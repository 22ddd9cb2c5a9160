"""An alert stays listed for good, counts in `health`, and an empty or old disk is reported.

Trigger: in a cluster of more than 256 nodes (the design has 450), 256 nodes have had an alert of one kind at
some time. Here their disks were replaced by empty ones, which raises `disk-old`. Then one more node's disk is
put back from a backup.
Expected: `alerts` and `health` name that node.
Got: neither does, ever. Approvers show only 256 alerts of a kind, and choose them by evidence and member id,
not by age. Nothing says that some are left out.
CONTROL=1 replaces only 200 disks first.
"""

import os
import shutil
import signal
import time
from collections.abc import Iterable
from pathlib import Path

from kit import Cluster, isolate, until, verdict

isolate()
with Cluster(nodes=264, racks=24, ranges=1, dead_after="1h", memory="128MiB") as c:
    holders = c.ask("locate", "k")["voters"]
    *others, last = [name for name in c.named(role="node") if name not in holders]
    replaced = others[: 200 if os.environ.get("CONTROL") else 256]
    named = lambda: {it["culprit"] for it in c.ask("alerts") if it["kind"] == "disk-old"}
    data = Path(c.processes[last]["data_dir"])

    def have_started(names: Iterable[str]) -> bool:
        time.sleep(0.5)
        for name in names:
            if not c.runs(name):  # Its port was not yet free.
                c.start(name)
        return True

    time.sleep(4)
    c.stop([last], signal.SIGTERM)
    shutil.copytree(data, c.scratch / "backup")
    c.start(last)
    for first in range(0, len(replaced), 32):
        c.stop(some := replaced[first : first + 32])
        for name in some:
            shutil.rmtree(c.processes[name]["data_dir"])
            c.start(name)
        until(
            lambda: have_started([*some, last]) and named() >= set(some), 60, "alerts about the empty disks"
        )
    c.stop([last], signal.SIGTERM)
    shutil.rmtree(data)
    shutil.copytree(c.scratch / "backup", data)
    c.start(last)
    for _ in range(30):
        have_started([last])
    listed, health = named(), c.cli("health", "--json").stdout
    is_in_health = any(last in line.replace('"', " ").split() for line in health.splitlines())
    print(
        f"{len(listed)} nodes are listed; {last} is in `alerts`: {last in listed}, in `health`: {is_in_health}",
        c.cli("alerts").stderr,
    )
    print("its own log has the report:", "DiskOld" in (c.dir / "logs" / f"{last}.log").read_text())
    verdict(last in listed, f"the old disk of {last} is {'' if last in listed else 'not '}reported")
