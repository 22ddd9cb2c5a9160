"""A sector that can be read again still counts as bad, so `can-stop` refuses the restart that would clear it.

Promise: docs/internals/storage.md: an I/O error "may pass". `wait` ends, and ranges are whole, once copies are well.
Trigger: on two of three nodes (NODES) one sector gives EIO across one restart, and can then be read again.
Expected: the ranges are whole again, or `can-stop` at least lets one of those nodes be restarted.
Got: every range stays short of copies, `wait` never ends, and `can-stop` refuses every node.
CONTROL=1: the error passes before the restart.
"""

import os
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, until, verdict
from kit_faults import bad_sector
from kit_operators import fill, patiently, waits
from kit_tables import readable

isolate()
with Cluster(nodes=3, racks=3, ranges=4, dead_after="30s", memory="128MiB") as c:
    switch, nodes = c.scratch / "switch", c.named(role="node")
    rows = {f"key:{n * 2**32 // 20_000:08x}": b"<%06d>" % n + os.urandom(1000) for n in range(20_000)}
    fill(c.conn(), rows.items())
    time.sleep(3)
    hit, faulty = nodes[: int(os.environ.get("NODES", "2"))], {}
    c.stop(nodes, signal.SIGTERM)
    for name in hit:
        tables = (Path(c.processes[name]["data_dir"]) / "store").glob("*.table")
        [(table, at)] = [(it, at) for it in tables if (at := readable(it).find(b"<000500>")) >= 0]
        faulty[name] = bad_sector(table, at, switch)
    for name in nodes:
        c.start(name, env=faulty.get(name))
    assert waits(c, 30).returncode == 0
    time.sleep(3)
    switch.touch()
    until(lambda: patiently(c, 0, "GET", list(rows)[500]) and not any(map(c.runs, hit)), 60, "their exits")
    time.sleep(5)
    if os.environ.get("CONTROL"):
        switch.unlink()
    for name in hit:
        c.start(name, env=faulty[name])
    logs = [Path(c.processes[name]["log"]) for name in hit]
    if switch.exists():
        until(lambda: all("DiskDamaged" in it.read_text() for it in logs), 10, "their reports")
    switch.unlink(missing_ok=True)
    time.sleep(5)
    assert all(map(c.runs, nodes)), "set-up: a node met the sector again"
    assert patiently(c, 20, "GET", list(rows)[500]) == list(rows.values())[500]
    is_whole = waits(c, 30).returncode == 0
    stoppable = [name for name in nodes if c.cli("can-stop", name).returncode == 0]
    verdict(stoppable, f"the row is served; whole: {is_whole}; can-stop allows {stoppable}")
