"""After a power cut just after moves, a router reaches no new leader until an approver returns.

Promise: reads and writes go on with every coordinator and approver down.
Trigger: every process dies just after a node's drain has seated new voters. The nodes and the router start again.
Expected: every key is served.
Got: the moves were in no saved map, so the router would not follow a range to a new voter that had come to lead it.
CONTROL=1 starts one approver too.
"""

import os
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, verdict
from kit_operators import fill, patiently

isolate()
KEYS = [f"key:{n:02x}" for n in range(0, 256, 8)]

for attempt in range(1, 6):
    with Cluster(nodes=4, racks=4, routers=1, ranges=16, dead_after="10m", memory="128MiB") as c:
        nodes, approvers = c.named(role="node"), c.named(role="approver")
        fill(c.conn(), [(key, "1") for key in KEYS])
        time.sleep(2)
        c.enact("drain", nodes[0])
        logs, start = [Path(c.processes[name]["log"]) for name in nodes[1:]], now()
        while sum(log.read_text().count('"version":3') for log in logs) < 6:
            if now() - start > 60:
                raise TimeoutError("set-up: no move ended")
        c.stop(list(c.processes))
        for name in nodes + c.named(role="router") + approvers[: bool(os.environ.get("CONTROL"))]:
            c.start(name)
        time.sleep(1)
        for key in KEYS:
            if isinstance(reply := patiently(c, 20, "SET", key, 2), Err):
                verdict(False, f"attempt {attempt}: {key} fails for 20 s: {reply}")
verdict(True, "every key was served after each of five cuts")
