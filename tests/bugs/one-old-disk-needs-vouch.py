"""One old disk stops a range whose other two disks are sound, and operators are told that most of its disks are lost.

Promise: docs/operate/outages.md: an old disk "is refilled unaided", and a range waits only "if two are emptied, damaged or
put back before either has recovered".
Trigger: n1's disk is replaced, and it recovers fully. Later the cluster restarts, approvers last, and n3 on a backup from before that.
Expected: the range serves.
Happens: n3 objects to n1's start, so n1 takes its own sound disk for lost too.
CONTROL=1: n1's disk was never replaced.
"""

import os
import shutil
import signal
import time

from kit import Cluster, isolate, verdict
from kit_operators import must, patiently, waits

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="128MiB") as c:
    nodes, folder = c.named(role="node"), lambda name: c.processes[name]["data_dir"]
    assert patiently(c, 30, "SET", "k", "old") == b"OK"
    c.stop(["n3"], signal.SIGTERM)
    shutil.copytree(folder("n3"), c.scratch / "backup")
    c.start("n3")
    time.sleep(2)
    if not os.environ.get("CONTROL"):
        c.stop(["n1"])
        shutil.rmtree(folder("n1"))
        c.start("n1")
    time.sleep(4)
    must(waits(c, 30))
    assert patiently(c, 30, "SET", "k", "new") == b"OK"
    c.stop(nodes, signal.SIGTERM)
    approvers = c.named(role="approver")
    c.stop(approvers, signal.SIGTERM)
    argv = c.processes["n3"]["argv"]
    shutil.rmtree(argv[argv.index("--run-dir") + 1])  # As after a reboot.
    shutil.rmtree(folder("n3"))
    shutil.copytree(c.scratch / "backup", folder("n3"))
    for name in nodes:
        c.start(name)
    time.sleep(2)
    for name in approvers:
        c.start(name)
    reply = patiently(c, 15, "GET", "k")
    verdict(
        reply == b"new",
        f"GET gives {reply!r}, and {c.cli('status').stdout.count('WAITING')} nodes wait for a vouch",
    )
