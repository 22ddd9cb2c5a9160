"""`can-stop` counts on a node that has reported a bad sector, and exits whenever it meets it.

Promise: docs/operate/operating.md: `can-stop` succeeds only if every range would keep a majority.
Trigger: in a cluster of three, one node has met a bad sector, and is restarted 5 s after each exit, as by systemd.
The operator asks `can-stop` for another node, and stops it.
Expected: `can-stop` fails, or the ranges serve on.
Got: "safe to stop". Each read of the sector then stops every range.
CONTROL=1: the sector can be read again at the restart.
"""

import os
import signal
import threading
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, until, verdict
from kit_faults import bad_sector
from kit_operators import fill
from kit_tables import readable

isolate()
with Cluster(nodes=3, racks=3, ranges=4, dead_after="30s", memory="128MiB") as c:
    r = c.conn()

    def key(n: int) -> str:
        return f"key:{n * 2**32 // 20_000:08x}"

    fill(r, [(key(n), b"<%06d>" % n + os.urandom(1000)) for n in range(20_000)])
    time.sleep(3)
    victim = c.ask("locate", key(500))["leader"]
    other = next(name for name in c.named(role="node") if name != victim)
    c.stop([victim], signal.SIGTERM)
    tables = (Path(c.processes[victim]["data_dir"]) / "store").glob("*.table")
    [(table, at)] = [(it, at) for it in tables if (at := readable(it).find(b"<000500>")) >= 0]
    environment = bad_sector(table, at)
    c.start(victim, env=environment)
    time.sleep(1)
    until(lambda: r("GET", key(500)) and not c.runs(victim), 40, "its exit")
    time.sleep(0.3)
    exits: list[float] = []

    def supervise() -> None:
        while c.start(victim, env=os.environ if os.environ.get("CONTROL") else environment).wait() > 0:
            exits.append(now())
            time.sleep(5)

    threading.Thread(target=supervise, daemon=True).start()
    time.sleep(12)
    print(c.cli("health").stdout[:700])
    asked = c.cli("can-stop", other, "--within", "30s")
    print("can-stop:", asked.returncode, asked.stdout, asked.stderr)
    if asked.returncode:
        verdict(True, "can-stop refuses")
    c.stop([other], signal.SIGTERM)
    time.sleep(2)
    start, replies = now(), []
    while now() - start < 20:
        replies += r.pipe([("GET", key(500))]) + r.pipe([("SET", key(19_000), 1)])
        time.sleep(0.2)
    errors = [it for it in replies if isinstance(it, Err)]
    verdict(
        not errors,
        f"safe to stop; then {len(errors)} of {len(replies)} commands failed, and {victim} exited "
        f"{len(exits)} times: {sorted({it[:60] for it in errors})}",
    )
