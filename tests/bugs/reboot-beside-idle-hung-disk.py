"""A node reboots seconds after another voter's disk has hung, in a quiet spell, and their ranges wait for
operators.

Promise: "A node whose machine rebooted a second or more after the other voter failed serves within 2 s of its
start."
Trigger: writes to n3's log hang. No client writes for 4 s, so n3 does not notice, and n1 does not shut it
out. Then n1 reboots.
Expected: service within 2 s, as in the previous release, where n3 answers n1's questions from memory.
CONTROL=1 leaves n3's disk alone. Happens: n3 reads no note of n1's until it has logged n1's start, which it
cannot. It then falls silent, and n1 has no proof.
"""

import os
import shutil
import signal
import time

from kit import Cluster, isolate, now, verdict
from kit_faults import faulty_disk
from kit_operators import must, patiently, waits

isolate()

with Cluster(nodes=3, racks=3, ranges=6, dead_after="10m", memory="128MiB") as c:
    flag = c.scratch / "slow"
    c.stop(["n3"], signal.SIGTERM)
    c.start("n3", env=faulty_disk("pwrite", "hangs", "/wal/", during=flag))
    failed = 0
    for _ in range(4):
        time.sleep(1)
        must(waits(c, 60))
        assert patiently(c, 10, "SET", "balance", 1) == b"OK"
        time.sleep(4)
        if not os.environ.get("CONTROL"):
            flag.touch()
        time.sleep(4)
        c.stop(["n1"])
        shutil.rmtree(c.dir / "run" / "n1")
        c.start("n1")
        start, reply = now(), patiently(c, 10, "SET", "balance", 2)
        print(f"after {now() - start:.1f} s: SET -> {reply!r}")
        failed += reply != b"OK"
        flag.unlink(missing_ok=True)
    verdict(not failed, f"the range stayed down after {failed} of 4 reboots")
