"""A stopped node whose drain was called off erases the dropped writes that it keeps, with no `kept` slip.

Promise: "Retiring one that keeps dropped writes needs `--allow kept`" (CHANGELOG).
Trigger: a node that keeps dropped writes is drained and stopped. Operators undrain it, retire it, and start it once.
Got: the draft goes by the charter, in which the node no longer drains. The node goes by its own disk, and erases it.
CONTROL=1 does not undrain it, and the draft stops with the slip.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, until, verdict
from kit_operators import must, waits

isolate()
with Cluster(nodes=4, racks=4, ranges=2, dead_after="3s", balance_moves_per_minute=0) as c:
    r, key, status = c.conn(), "key:f0000000", lambda: c.ask("status")
    assert r("SET", key, "old") == b"OK"
    lagging, a, dark = c.ask("locate", key)["voters"]
    c.enact("hold", lagging, a, "--for", "1h")
    c.stop([lagging], signal.SIGTERM)
    until(lambda: r("SET", key, "old") == b"OK", 10, "a write")
    time.sleep(1.5)
    wal, backup = Path(c.processes[a]["data_dir"]) / "wal", c.scratch / "wal-before"
    shutil.copytree(wal, backup)
    assert r("SET", key, "new") == b"OK"
    c.stop([a, dark])
    shutil.rmtree(wal)
    shutil.copytree(backup, wal)
    shutil.rmtree(c.dir / "run" / a)
    c.start(lagging)
    c.start(a)
    until(
        lambda: any(node["stats"] and node["stats"]["unproved"] for node in status()["nodes"]), 15, "WAITING"
    )
    time.sleep(1)
    c.enact("vouch")
    until(lambda: r("GET", key) == b"old", 20, "service without the write")
    c.start(dark)
    kept = lambda: c.cli("kept", dark, "--key", c.dir / "keys/backup.key").stdout
    until(lambda: '"new"' in kept(), 40, "the kept write")
    print("kept:", kept().strip())

    c.enact("drain", dark)
    must(waits(c, 90))
    time.sleep(2)
    c.stop([dark], signal.SIGTERM)
    must(waits(c, 30, "--dead", dark))
    if not os.environ.get("CONTROL"):
        c.enact("undrain", dark)
    try:
        c.enact("retire", dark)
    except RuntimeError as error:
        verdict("--allow kept" in str(error), str(error).strip())
    c.start(dark)
    time.sleep(10)
    files = [path for path in Path(c.processes[dark]["data_dir"]).rglob("*") if path.is_file()]
    print(
        *[line for line in Path(c.processes[dark]["log"]).read_text().splitlines() if "eras" in line],
        sep="\n",
    )
    holds = any(key.encode() in path.read_bytes() for path in files)
    verdict(holds, f"retired with no slip; its folder now has {[path.name for path in files]}")
