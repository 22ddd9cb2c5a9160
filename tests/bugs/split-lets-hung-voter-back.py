"""A node that reboots seconds after another voter's disk has hung waits for that voter, if their ranges split meanwhile.

Promise: a node that reboots a second or more after the other voter failed serves within 2 s (docs/operate/outages.md).
Trigger: under load one voter's disk hangs, and the ranges are split at once.
Three seconds later, another voter reboots. Timing decides it, so it is tried TRIES times.
Happens: that voter says `restart-unproved`, and its ranges wait for the hung one or for `draft vouch`.
CONTROL=1: nothing is split.
"""

import contextlib
import os
import random
import shutil
import signal
import threading
import time

from kit import Cluster, Conn, Err, isolate, now, until, verdict
from kit_faults import faulty_disk

isolate()
STARTS = [n * 2**32 // 8 for n in range(8)]


def fails(conn: Conn) -> bool:
    return any(isinstance(it, Err) for it in conn.pipe([("INCR", f"key:{at + 999:08x}") for at in STARTS]))


def load(conn: Conn) -> None:
    with contextlib.suppress(OSError):
        while True:
            fails(conn)
            time.sleep(0.01)


with Cluster(nodes=3, racks=3, ranges=8, dead_after="10m", memory="128MiB") as c:
    nodes, r = c.named(role="node"), c.conn()
    start = lambda name: c.start(name, env=faulty_disk("fsync fdatasync", "hangs", during=c.scratch / name))
    for name in nodes:
        c.stop([name], signal.SIGTERM)
        start(name)
        time.sleep(0.7)
    threading.Thread(target=load, args=(c.conn(),), daemon=True).start()
    for attempt in range(1, 1 + int(os.environ.get("TRIES", 6))):
        until(lambda: c.ask("status")["under_replicated"] == 0 and not fails(r), 40, "whole")
        time.sleep(2)
        rebooted, hung = random.sample(nodes, 2)
        flag = c.scratch / hung
        flag.write_text(f"/data/{hung}")
        if not os.environ.get("CONTROL"):
            c.enact("split", *[f"key:{at + attempt:08x}" for at in STARTS])
        time.sleep(3)
        c.stop([rebooted])
        shutil.rmtree(c.dir / "run" / rebooted)
        start(rebooted)
        began = now()
        while (has_failed := fails(r)) and now() - began < 5:
            pass
        if has_failed and "restart-unproved" in c.cli("health").stdout:
            verdict(False, f"in try {attempt}, {rebooted} waits for {hung} after {now() - began:.0f} s")
        flag.unlink(missing_ok=True)
    verdict(True, "every reboot served")
