"""A voter that returns from a restart is shut out for good by a node whose disk has hung meanwhile. No link is cut.

Promise: beside a down voter, a node serves within 2 s after a clean stop (D15); a dead node is repaired unaided (R12).
Trigger: Y is stopped cleanly. X's disk hangs. Y starts again.
Expected: Y and Z, which are sound, serve.
Happens: X cannot record Y's start, so it never lets Y back and goes on claiming it. Y may therefore not leave X out, and
nothing is served until X's process is killed, though X has been declared dead.
CONTROL=1: X is paused instead.
"""

import os
import signal
import time

from kit import isolate, verdict
from kit_cuts_lab import RANGES, CutCluster, failing
from kit_faults import faulty_disk

isolate()

with CutCluster(dead_after="5s") as c:
    x, y, _ = c.named(role="node")
    c.stop([x], signal.SIGTERM)
    c.start(x, env=faulty_disk("fsync fdatasync", "hangs", during=c.scratch / "hang"))
    time.sleep(7)
    c.stop([y], signal.SIGTERM)
    assert not failing(c, "SET", 1)
    if os.environ.get("CONTROL"):
        c.send([x], signal.SIGSTOP)
    else:
        (c.scratch / "hang").touch()
    time.sleep(1)
    c.start(y)
    failing(c, "SET", 2)
    time.sleep(12)
    stopped = failing(c, "SET", 3)
    states = {it["name"]: it["state"] for it in c.ask("status")["nodes"]}
    if stopped:
        c.stop([x])
        time.sleep(2)
        print(f"once {x} is killed, {failing(c, 'SET', 4)} ranges take no write")
    verdict(not stopped, f"{stopped} of {RANGES} ranges take no write 12 s after {y} came back; {states}")
