"""A bad sector comes back as zeros. The node sees the checksum fail, and says that it is well again.

Promise: `can-stop`, `wait` and `status` do not count on a node with a bad sector (CHANGELOG.md), and a stop that
`can-stop` allows leaves every range its majority.
Trigger: one node's sector gives EIO across a restart, and then reads as zeros, as after the disk or an operator has
remapped it. Another node is stopped once `can-stop` allows it. A node that exits is started again.
Expected: the damaged table is salvaged and its rows fetched before the node counts again.
Got: the node counts at once. After the stop it meets the damage, and the range stops until the other node returns.
CONTROL=1: the sector comes back with its contents.
"""

import os
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, now, until, verdict
from kit_faults import bad_sector
from kit_operators import fill, patiently, waits
from kit_tables import readable

isolate()
with Cluster(nodes=3, racks=3, ranges=4, dead_after="10m", memory="128MiB") as c:
    switch, nodes = c.scratch / "switch", c.named(role="node")
    rows = {f"key:{n * 2**32 // 20_000:08x}": b"<%06d>" % n + os.urandom(1000) for n in range(20_000)}
    fill(c.conn(), rows.items())
    time.sleep(3)
    (hit, other, _), key = nodes, list(rows)[500]
    c.stop(nodes, signal.SIGTERM)
    store = Path(c.processes[hit]["data_dir"]) / "store"
    [(table, at)] = [(it, at) for it in store.glob("*.table") if (at := readable(it).find(b"<000500>")) >= 0]
    faulty = bad_sector(table, at, switch)
    for name in nodes:
        c.start(name, env=faulty if name == hit else None)
    assert waits(c, 30).returncode == 0
    switch.touch()
    until(lambda: patiently(c, 0, "GET", key) and not c.runs(hit), 60, "its exit")
    c.start(hit, env=faulty)
    until(lambda: "DiskDamaged" in Path(c.processes[hit]["log"]).read_text(), 10, "its report")
    time.sleep(2)
    assert c.cli("can-stop", other).returncode, "set-up: the bad sector does not count"
    if not os.environ.get("CONTROL"):
        with table.open("r+b") as file:
            file.seek(at // 512 * 512)
            file.write(bytes(512))
    switch.unlink()

    def keep_running() -> None:
        if not c.runs(hit):
            print(f"{hit} has exited, and is started again")
            time.sleep(0.2)
            c.start(hit)

    start = now()
    while (allowed := c.cli("can-stop", other)).returncode:
        keep_running()
        time.sleep(0.5)
        if now() - start > 20:
            verdict(True, "can-stop goes on refusing")
    print(f"{now() - start:.0f} s later: {allowed.stdout.strip()}")
    c.stop([other], signal.SIGTERM)
    start = now()
    while (reply := patiently(c, 0, "GET", key)) != rows[key] and now() - start < 20:
        keep_running()
    print(c.cli("health").stdout[:1200])
    verdict(reply == rows[key], f"{now() - start:.0f} s after the allowed stop, the key gives {reply!r:.70}")
