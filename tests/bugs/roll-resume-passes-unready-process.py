"""`roll --resume` exits 0 at once while the process that stopped the roll is still not ready.

Promise: `roll` waits after each step until every process is ready (O2).
Trigger: the last process of a roll comes back unable to reach the nodes. The roll stops, and says to go on with --resume.
Happens: the resumed roll finds no step left, and so checks nothing. It exits 0, though that router serves no one.
CONTROL=1: the link is mended before --resume.
"""

import os
import signal
import threading
import time

from kit import Cluster, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2, routers=2, memory="128MiB") as c:
    c.prepare_cuts(["router2"])
    asked = c.scratch / "asked"

    def restart() -> None:
        until(asked.exists, 60, "the roll's command")
        c.stop(["router2"], signal.SIGTERM)
        c.cut(*[("router2", node) for node in c.named(role="node")])
        c.start("router2", group=c.processes["router2"]["gid"])

    threading.Thread(target=restart, daemon=True).start()
    roll = ("roll", "router2", "--within", "6s", "--exec", f"touch {asked}")
    assert "not ready: router2" in c.cli(*roll).stderr
    if os.environ.get("CONTROL"):
        c.cut()
        time.sleep(8)
    resumed, ping = c.cli(*roll, "--resume"), c.conn(1)("PING")
    verdict(
        resumed.returncode or ping == b"PONG", f"--resume exits {resumed.returncode}; PING gives {ping!r}"
    )
