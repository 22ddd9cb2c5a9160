"""An idle node that holds real amounts of data never notices that its log has hung, so a reboot of another voter
stops their ranges until operators vouch.

Promise: docs/operate/outages.md: "A node whose disk hangs falls silent within about 2 s, even if no client writes, since
comparisons of copies do", and a reboot a second or more after the other voter failed serves within 2 s.
Trigger: as `reboot-beside-idle-hung-disk`, but the range holds 60 MB. n3's log hangs, no client writes for 15 s,
and n1 reboots.
Expected: service within 2 s. Got: TRYAGAIN, and `restart-unproved`, for as long as n3's disk hangs.
CONTROL=1 leaves out the data, and keeps the hang.
"""

import os
import shutil
import signal
import time

from kit import Cluster, isolate, now, verdict
from kit_faults import faulty_disk
from kit_operators import must, patiently, waits

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="256MiB") as c:
    flag = c.scratch / "slow"
    c.stop(["n3"], signal.SIGTERM)
    c.start("n3", env=faulty_disk("pwrite", "hangs", "/wal/", during=flag))
    must(waits(c, 60))
    for n in range(0 if os.environ.get("CONTROL") else 300):
        assert patiently(c, 10, "SET", f"data:{n}", os.urandom(200_000)) == b"OK"
    failed = 0
    for _ in range(2):
        time.sleep(1)
        must(waits(c, 60))
        assert patiently(c, 10, "SET", "balance", 1) == b"OK"
        time.sleep(4)
        flag.touch()
        time.sleep(15)
        print("15 s into the hang:", c.cli("health").stdout.strip())
        c.stop(["n1"])
        shutil.rmtree(c.dir / "run" / "n1")
        c.start("n1")
        start, reply = now(), patiently(c, 10, "SET", "balance", 2)
        print(f"after {now() - start:.1f} s: SET -> {reply!r};", c.cli("health").stdout.strip(), flush=True)
        failed += reply != b"OK"
        flag.unlink()
    verdict(not failed, f"the range stayed down after {failed} of 2 reboots")
