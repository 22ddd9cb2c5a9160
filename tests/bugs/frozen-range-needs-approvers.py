"""After a power cut in mid-merge, a range serves nothing until an approver returns, though all its voters run.

Promise: reads and writes go on with every coordinator and approver down, and a restart needs no approver while
the range's other voters are up. A merge that has not happened within a second gives up.
Trigger: every process dies just after a range has frozen for a merge. The nodes and the router start again.
Expected: the merge is finished or given up, and every key is served.
Got: the freeze is in the range's log, but its order is in no saved map, since maps are saved 0.5 s or more later
(1 to 2 ms for each range). Without the order no copy takes the next step, and the range's keys fail for good.
CONTROL=1 starts one approver too.
"""

import os
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, verdict
from kit_operators import fill

isolate()
KEYS = [f"key:{n:02x}" for n in range(0, 256, 8)]


def failing(c: Cluster, seconds: float) -> dict[str, str]:
    start = now()
    while True:
        conn = c.conn()
        replies = conn.pipe([("GET", key) for key in KEYS])
        conn.close()
        failed = {key: str(reply) for key, reply in zip(KEYS, replies) if isinstance(reply, Err)}
        if not failed or now() - start > seconds:
            return failed


for attempt in range(1, 6):
    with Cluster(nodes=3, racks=3, routers=1, ranges=16, dead_after="2s", memory="128MiB") as c:
        nodes, approvers = c.named(role="node"), c.named(role="approver")
        fill(c.conn(), [(key, "1") for key in KEYS])
        c.enact("merge", "a", "--through", "z")
        logs, start = [Path(c.processes[name]["log"]) for name in nodes], now()
        while not any("membership committed" in log.read_text() for log in logs):
            if now() - start > 60:
                raise TimeoutError("set-up: no merge began")
        c.stop(list(c.processes))
        for name in nodes + c.named(role="router") + approvers[: bool(os.environ.get("CONTROL"))]:
            c.start(name)
        time.sleep(1)
        if failed := failing(c, 20):
            c.start(approvers[0])
            print("once one approver is back:", failing(c, 20) or "all are served")
            verdict(False, f"attempt {attempt}: {len(failed)} keys fail for 20 s: {set(failed.values())}")
verdict(True, "every key was served after each of five cuts")
