"""Promise: write p99 at most doubles while a rack is out, also with an approver down.

With another approver's disk slow too, a write waits for one of its syncs at most. Every sync takes SYNC_MS more than it would
in memory, and the slow ones 20 ms. It needs eight quiet cores.

This measures a known issue: some runs miss the promise, as journal/decisions/deposits-at-size.md shows. So run.py leaves it out.
"""

import os
import signal
import time

from kit import isolate, verdict
from kit_faults import faulty_disk
from kit_load import SERVERS, Lab, Load

isolate()
RATE, SYNC_MS, SLOW_MS = os.environ.get("RATE", "3000"), int(os.environ.get("SYNC_MS", "1")), 20
WRITES = f"--workload postings --reads 0 --distribution uniform --connections 256 --rate {RATE} --one-by-one"

if SYNC_MS:
    os.environ.update(faulty_disk("fdatasync", SYNC_MS))
with Lab(nodes=6, racks=6) as c:

    def measure(state: str) -> float:
        print(f"{state:>14}:", figures := Load(c, WRITES, 5).end().figures(1))
        return figures.p99_ms

    usual = measure("all well")
    c.stop(["n1"])
    worst = measure("a rack out")
    c.stop(["a2"], signal.SIGTERM)
    worst = max(worst, measure("an approver too"))
    c.start("a2", env=faulty_disk("fdatasync", SLOW_MS), preexec_fn=lambda: os.sched_setaffinity(0, SERVERS))
    time.sleep(3)
    c.stop(["a1"])
    slow = measure("and one slow")
    verdict(worst <= 2 * usual and slow <= worst + SLOW_MS, f"p99 {usual:.1f}, {worst:.1f}, {slow:.1f} ms")
