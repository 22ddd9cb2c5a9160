"""One bad sector stops the repair of a dead node's copies in all of its node's ranges, though they serve.

Promise: a lost node is declared dead after `dead_after`, and repaired with no operator.
Trigger: in a cluster of three, one node has met a bad sector once, and is restarted at each exit. Another node is lost, and
operators add a new one.
Expected: the dead node's copies are replaced at once.
Got: the first node is "stalled" in all its ranges, so the map finds no healthy majority, and orders no repair until
that runs out, after 10 times `dead_after`. `health` says to bring nodes back or sign a rebuild.
CONTROL=1: the sector can be read again at the restart.
"""

import os
import signal
import threading
import time
from pathlib import Path

from kit import Cluster, isolate, now, until, verdict
from kit_faults import bad_sector
from kit_operators import enrol, fill, must, patiently, waits
from kit_tables import readable

isolate()
with Cluster(nodes=3, racks=3, ranges=4, dead_after="8s", memory="128MiB") as c:
    r = c.conn()

    def key(n: int) -> str:
        return f"key:{n * 2**32 // 20_000:08x}"

    fill(r, [(key(n), b"<%06d>" % n + os.urandom(1000)) for n in range(20_000)])
    time.sleep(3)
    victim = c.ask("locate", key(500))["leader"]
    lost = next(name for name in c.named(role="node") if name != victim)
    c.stop([victim], signal.SIGTERM)
    tables = (Path(c.processes[victim]["data_dir"]) / "store").glob("*.table")
    [(table, at)] = [(it, at) for it in tables if (at := readable(it).find(b"<000500>")) >= 0]
    environment = bad_sector(table, at)
    c.start(victim, env=environment)
    time.sleep(1)
    until(lambda: r("GET", key(500)) and not c.runs(victim), 40, "its exit")
    time.sleep(0.3)
    lives: list[float] = []

    def supervise() -> None:
        while c.start(victim, env=os.environ if os.environ.get("CONTROL") else environment).wait() > 0:
            lives.append(now())
            time.sleep(0.3)

    threading.Thread(target=supervise, daemon=True).start()
    time.sleep(6)

    c.stop([lost])
    must(waits(c, 30, "--dead", lost))
    c.enact("add", enrol(c, "node", "n4", c.processes[lost]["rack"], 7990))
    c.start("n4")
    start = now()
    limit, wanted = float(os.environ.get("WAIT", 30)), int(os.environ.get("RANGES", 3))
    while now() - start < limit and c.ask("status")["moves_done"] < wanted:
        time.sleep(1)
    status = c.ask("status")
    print(c.cli("health").stdout[:900])
    verdict(
        status["moves_done"] >= wanted,
        f"{now() - start:.0f} s after n4 joined: {status['moves_done']} moves, {status['without_majority']} ranges "
        f"without a majority; SET gives {patiently(c, 1, 'SET', key(19_000), 1)!r}; {victim} exited {len(lives)} times more",
    )
