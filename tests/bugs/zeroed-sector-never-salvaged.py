"""A bad sector comes back as zeros. The node sees its checksum fail at each try and each start, but never salvages it.

Promise: a damaged disk is refilled unaided.
Trigger: three nodes. A sector of one's table gives EIO, and then reads as zeros. It holds filters (WHERE=row: a row).
Every key is listed, and the node is started again.
Got: `can-stop` refuses every other node for as long as no read meets that sector. A listing or a comparison reads no filter.
CONTROL=1: the sector comes back with its contents.
"""

import os
import re
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, now, until, verdict
from kit_faults import bad_sector
from kit_operators import fill, patiently, waits
from kit_tables import readable

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="128MiB") as c:
    switch, nodes = c.scratch / "switch", c.named(role="node")
    rows = {f"key:{n:08}": b"<%06d>" % n + os.urandom(1000) for n in range(20_000)}
    fill(c.conn(), rows.items())
    time.sleep(3)
    hit, other, _ = nodes
    c.stop(nodes, signal.SIGTERM)
    store, log = Path(c.processes[hit]["data_dir"]) / "store", Path(c.processes[hit]["log"])
    [(table, at)] = [(it, at) for it in store.glob("*.table") if (at := readable(it).find(b"<000500>")) >= 0]
    # The last sections may have only a few rows each.
    last_keys = [f"key:{int(n):08}" for n in re.findall(rb"<(\d{6})>", readable(table))[-200:]]
    if os.environ.get("WHERE") != "row":
        # The last filter lies just before the short index of sections.
        at = table.stat().st_size - int(os.environ.get("BACK", "800"))
        # A node reads its filters as it starts, so only a sector that is bad by then is met by a lookup.
        switch.touch()
    faulty = bad_sector(table, at, switch)
    for name in nodes:
        c.start(name, env=faulty if name == hit else None)
    until(lambda: not c.runs(hit) or waits(c, 2).returncode == 0, 30, "its start")
    switch.touch()
    for key in [list(rows)[500], *list(rows)[::100], *last_keys]:
        if c.runs(hit):
            patiently(c, 0, "GET", key)
    until(lambda: not c.runs(hit), 5, "its exit")
    c.start(hit, env=faulty)
    until(lambda: "DiskDamaged" in log.read_text(), 10, "its report")
    time.sleep(2)
    assert c.cli("can-stop", other).returncode, "set-up: the bad sector does not count"
    if not os.environ.get("CONTROL"):
        with table.open("r+b") as file:
            file.seek(at // 512 * 512)
            file.write(bytes(512))
    switch.unlink()

    def recovers(seconds: float, after: str) -> None:
        end = now() + seconds
        while now() < end:
            if not c.runs(hit):
                print(f"{hit} has exited, and is started again")
                time.sleep(0.2)
                c.start(hit)
            if not c.cli("can-stop", other).returncode:
                verdict(True, f"it counts again after {after}; the table is there: {table.exists()}")
            time.sleep(0.5)

    recovers(12, "the sector's return")
    c.stop([hit], signal.SIGTERM)
    c.start(hit)
    recovers(8, "a restart")
    keys = list(rows)
    for first, last in zip(keys[::1000], [*keys[1000::1000], "z"]):
        assert len(patiently(c, 10, "RANGE", first, last, "LIMIT", 1000)) in (1000, 2000)
    recovers(15, "a listing of every key")
    print(c.cli("health").stdout[:900], c.cli("can-stop", other).stdout[:400])
    verdict(False, "can-stop still refuses after a restart and a listing of every key")
