"""While the approvers are down, a router that starts with no map never gets one, though every range serves.

Promise: reads and writes go on with every coordinator and approver down, and "a router can start while it reaches no
approver". The manual says that it replays the log while nodes have not confirmed, but nodes keep no old blocks.
Trigger: every process is killed while ranges split. All the nodes start again, and the approvers do not. Each node has saved its
map at another block, and can confirm no other. A new router then starts.
HALF=1 is another trigger: two of six nodes have died and been repaired around, and a third fails with the approvers.
Expected: the new router serves every key, as the old one does.
Got: it stays at block 0, and refuses the keys that have moved since, until an approver returns.
CONTROL=1: the log is quiet at the kill, or with HALF=1 no third node fails.
"""

import contextlib
import os
import re
import shutil
import signal
import threading
import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL, status
from kit_operators import fill, must, waits

isolate()
with Cluster(
    nodes=9, racks=9, ranges=16, routers=2, memory="128MiB", dead_after="3s", range_bytes="1MiB"
) as c:
    keys = [f"key:{i * 950_280:08}" for i in range(100)]
    fill(c.conn(), [(key, "v") for key in keys])
    c.stop(["router2"])
    shutil.rmtree(c.dir / "data/router2")
    gone = c.ask("locate", keys[0])[
        "voters"
    ]  # So that the first map is out of date, as in any cluster of some age.
    c.enact("drain", *gone)
    must(waits(c, 120))
    c.enact("retire", *gone)
    time.sleep(2)
    c.stop([name for name in gone if c.runs(name)])
    nodes = [name for name in c.named(role="node") if name not in gone]

    def load() -> None:
        with contextlib.suppress(OSError):
            conn = c.conn()
            for i in range(0, 200_000, 20):
                conn.pipe([("SET", f"key:{(i + j) * 104_729 % 10**8:08}x", "x" * 20_000) for j in range(20)])

    if os.environ.get("HALF"):
        for name in nodes[:2]:
            c.stop([name])
            must(waits(c, 60, "--dead", name))
            must(waits(c, 90))
        for name in nodes[2:]:  # Six hours of running would also take the first blocks out of their memory.
            c.stop([name], signal.SIGTERM)
            c.start(name)
            must(waits(c, 60))
        c.stop(c.named(role="approver") + ([] if CONTROL else [nodes[2]]))
    else:
        if CONTROL:
            c.enact("limits", "--balance-moves-per-minute", 0)
            must(waits(c, 60))
            time.sleep(3)
        else:
            threading.Thread(target=load, daemon=True).start()
            first = status(c)["log_height"]
            until(lambda: status(c).get("log_height", 0) > first + 30, 100, "a busy log")
        c.stop([name for name in c.processes if c.runs(name)])
        for name in [*nodes, "router1"]:
            c.start(name)
    time.sleep(3)
    c.start("router2")
    time.sleep(20)
    served = [sum(it == b"v" for it in c.conn(i).pipe([("GET", key) for key in keys])) for i in (0, 1)]
    heights = [re.findall(r"log_height:(\d+)", c.conn(i)("INFO").decode())[0] for i in (0, 1)]
    verdict(
        served[1] == len(keys),
        f"after 20 s the new router is at block {heights[1]} and serves {served[1]} of {len(keys)} keys; "
        f"the old one is at block {heights[0]} and serves {served[0]}",
    )
