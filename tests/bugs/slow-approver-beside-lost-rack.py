"""Promise: one approver's slow disk delays no write, even beside a lost rack that held another approver.

The second approver's syncs take 100 ms. It once took deposits on the loop that waits for those.
"""

import os
import signal
import time

from kit import isolate, verdict
from kit_faults import faulty_disk
from kit_load import SERVERS, Lab, Load

isolate()
WRITES = "--workload postings --reads 0 --distribution uniform --connections 2000 --rate 400 --one-by-one"

with Lab(nodes=6, racks=6) as c:
    slow = c.scratch / "slow"
    c.stop(["a2"], signal.SIGTERM)
    disk = faulty_disk("fsync fdatasync", 100, during=slow)
    c.start("a2", env=disk, preexec_fn=lambda: os.sched_setaffinity(0, SERVERS))
    time.sleep(3)
    load = Load(c, WRITES, 24)
    c.stop(["n1", "a1"])
    load.wait_until(6)
    slow.touch()
    print("rack lost:          ", before := load.end().figures(1, 6))
    print("and a slow approver:", during := load.figures(8))
    verdict(
        during.p99_ms < max(30, 4 * before.p99_ms),
        f"write p99 is {during.p99_ms:.0f} ms beside the slow approver, and {before.p99_ms:.0f} ms before",
    )
