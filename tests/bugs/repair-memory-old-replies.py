"""Promise a node stays within a tenth of its --memory.

Trigger: in each of 24 ranges, some 16 routers' threads have ended with a GETSET of a 1 MiB value as their
last write. Later, under no load, one node dies and is repaired around.
Expected: nodes with --memory 128MiB stay under 141 MiB.
Got: they peak far above that. A range keeps those last replies for good, up to 16 MiB, and every image reads
them all into its first piece.
CONTROL=1 uses SET in place of GETSET.
"""

import os
import signal
import time
from pathlib import Path
from typing import Any

from kit import Cluster, isolate, verdict

isolate()

RANGES = 24
with Cluster(nodes=4, racks=4, ranges=RANGES, dead_after="5s", memory="128MiB") as c:

    def peaks() -> Any:
        status = lambda name: Path(f"/proc/{c.processes[name]['pid']}/status").read_text()
        return {
            name: int(status(name).split("VmHWM:")[1].split()[0]) >> 10
            for name in c.named(role="node")
            if c.runs(name)
        }

    keys, value = [f"key:{n * 256 // RANGES + 1:02x}" for n in range(RANGES)], os.urandom(1 << 20)
    for key in keys:
        assert c.conn()("SET", key, value) == b"OK"
    for _ in range(4):
        for conn in [c.conn() for _ in range(4)]:
            for key in keys:
                conn("SET" if os.environ.get("CONTROL") else "GETSET", key, value)
        c.stop(["router1"], signal.SIGTERM)
        c.start("router1")
        time.sleep(1)
    time.sleep(3)
    before = peaks()
    c.stop(["n1"])
    time.sleep(6)
    assert c.cli("wait", "--within", "60s").returncode == 0, "set-up: no repair"
    verdict(max(peaks().values()) <= 141, f"peaks in MiB: {before} before the repair, and {peaks()} after it")
