"""After a process is replaced by one with the same name, its successor's alerts are hidden, or shown as ended.

Promise: an alert is `ended` only once the culprit's key is replaced or it is retired; every report is listed, and
counts in `health` for 15 minutes (docs/operate/alerts.md). The charter lets a retired member's name be used again.
Trigger: n4's disk is emptied (`disk-old`). It is then replaced by a new n4, whose disk is emptied too.
CONTROL=1: the successor is named n5.
"""

import os
import shutil
import time

from kit import Cluster, isolate, until, verdict
from kit_operators import enrol, must, waits

isolate()
with Cluster(nodes=4, racks=4, ranges=8, memory="128MiB") as c:
    old, new = "n4", "n5" if os.environ.get("CONTROL") else "n4"

    def empty(name: str) -> None:
        must(waits(c, 60))
        c.stop([name])
        shutil.rmtree(c.processes[name]["data_dir"])
        c.start(name)

    def shown() -> list[tuple[str, bool, int]]:
        return [
            (it["culprit"], it["ended"], it["last_seen_ms"])
            for it in c.ask("alerts")
            if it["kind"] == "disk-old"
        ]

    time.sleep(2)
    empty(old)
    until(shown, 60, "the first alert")
    c.stop([old])
    must(waits(c, 30, "--dead", old))
    shutil.rmtree(c.processes[old]["data_dir"])
    shutil.rmtree(c.dir / "run" / old)
    (c.dir / f"keys/{old}.key").unlink()
    c.enact("replace", old, enrol(c, "node", new, "r4", 7100))
    c.start(new)
    until(lambda: any(it["name"] == new and it["copies"] for it in c.ask("status")["nodes"]), 90, "copies")
    time.sleep(3)
    print("after the replacement:", shown())
    since = time.time() * 1000
    empty(new)

    def is_reported() -> bool:
        problems = [(it["code"], it["culprit"]) for it in c.ask("health")["problems"]]
        is_listed = any(culprit == new and not ended and last > since for culprit, ended, last in shown())
        return is_listed and ("disk-old", new) in problems

    deadline = time.monotonic() + 30
    while not is_reported() and time.monotonic() < deadline:
        time.sleep(1)
    verdict(is_reported(), f"whether the successor's disk-old is reported: {shown()}")
