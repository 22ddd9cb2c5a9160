"""An approver on an emptied disk reports all old events again, so old alerts are new and ended ones return.

Promise: an alert counts in `health` until it has ended, or for 15 minutes; "Empty an approver's folder
and never restore it" (README); a lost disk raises no accusation.
Trigger: a range is rebuilt (`possible-data-loss`). The coordinator on duty hangs beside a dead node, is
dismissed (`coordinator-idle`), and gets a new key. 20 s later one approver starts on an empty disk.
Expected: no alert changes. Happens: it replays the blocks that it once signed, and reports them as news.
CONTROL=1: the approver keeps its disk.
"""

import os
import shutil
import signal
import time
from typing import Any

from kit import Cluster, isolate, until, verdict
from kit_operators import must, waits

isolate()

with Cluster(nodes=6, racks=6, ranges=1, memory="128MiB", dead_after="3s", balance_moves_per_minute=0) as c:

    def alerts() -> dict[tuple[str, str], Any]:
        age = lambda it: round(time.time() - it["last_seen_ms"] / 1000)
        return {(it["kind"], it["culprit"]): (age(it), it["ended"]) for it in c.ask("alerts")}

    must(waits(c, 30))
    _, *lost = c.ask("locate", "pay")["voters"]
    c.send(["c1", "c2"], signal.SIGSTOP)
    c.stop(lost)
    idle = lambda: [culprit for kind, culprit in alerts() if kind == "coordinator-idle"]
    until(idle, 40, "a dismissal")
    c.stop(["c1", "c2"])
    for name in ("c1", "c2"):
        c.start(name)
    must(waits(c, 30, "--dead", *lost))
    c.enact("rebuild", *lost)
    must(waits(c, 60))
    for name in idle():
        key = c.scratch / f"{name}.next"
        c.stop([name], signal.SIGTERM)
        c.enact("rotate", name, "--to", must(c.cli("key", "new", key)).strip())
        key.rename(c.dir / f"keys/{name}.key")
        c.start(name)
    time.sleep(20)
    before = alerts()
    c.stop(["a1"], signal.SIGTERM)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(c.processes["a1"]["data_dir"])
    c.start("a1")
    time.sleep(8)
    after = alerts()
    print("(age in s, ended) before:", before, "\nafter:", after)
    changed = [it for it, (age, ended) in before.items() if after[it][0] < age or after[it][1] != ended]
    verdict(not changed, f"alerts that are new again: {changed}")
