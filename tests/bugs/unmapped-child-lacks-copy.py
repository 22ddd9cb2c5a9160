"""While the log is stopped, a voter that takes an image past a split has no copy of the upper half, and a
clean restart stops that half.

Promise: a restart needs no block of the log while the range's other voters are up.
Trigger: n1 is away under a hold, and misses more than its fellows keep. The range splits, and the log
stops before the split's receipt is logged. n1 returns, and takes an image of the lower half. With all three
nodes up, n2 is stopped cleanly and started.
Expected: both halves serve. Got: TRYAGAIN for the upper half until the log goes on.
CONTROL=1 writes little, so that n1 runs the split itself.
"""

import os
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, now, until, verdict
from kit_stopped_log import prepare, stop_the_log

isolate()
CONTROL = os.environ.get("CONTROL") == "1"
with Cluster(nodes=3, racks=3, ranges=1, dead_after="60s", range_bytes="4MiB", memory="128MiB") as c:
    prepare(c)
    r = c.conn()
    until(lambda: r.pipe([("SET", "a", 1), ("SET", "z", 1)]) == [b"OK"] * 2, 20, "writes")
    time.sleep(3)
    c.enact("hold", "n1", "--for", "10m")
    c.stop(["n1"], signal.SIGTERM)
    for _ in range(2 if CONTROL else 120):
        until(lambda: r("SET", "b", os.urandom(500_000)) == b"OK", 20, "a write")
    # n3 is held for a moment, so that the order is logged before the range can carry it out.
    c.send(["n3"], signal.SIGSTOP)
    c.enact("split", "m")
    stop_the_log(c)
    c.send(["n3"], signal.SIGCONT)
    log = lambda name: Path(c.processes[name]["log"]).read_text()
    until(
        lambda: "membership committed" in log("n2") and "membership committed" in log("n3"), 20, "the split"
    )
    c.start("n1")
    until(lambda: ("membership committed" if CONTROL else "image taken") in log("n1"), 40, "n1's return")
    until(lambda: r.pipe([("SET", "a", 2), ("SET", "z", 2)]) == [b"OK"] * 2, 20, "writes")
    time.sleep(5)
    c.stop(["n2"], signal.SIGTERM)
    c.start("n2")
    start = now()
    while (got := r.pipe([("GET", "a"), ("GET", "z")])) != [b"2"] * 2 and now() - start < 30:
        time.sleep(0.1)
    words = f"{now() - start:.1f} s after the restart, with all three nodes up, the halves give {got}"
    c.cut()
    print(f"served {until(lambda: r('GET', 'z') == b'2', 60, 'service'):.1f} s after the log went on")
    verdict(got == [b"2"] * 2, words)
