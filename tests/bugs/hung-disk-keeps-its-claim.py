"""A node with a hung disk stops its ranges for good beside one cut link, even once it is declared dead.

Promise: a node whose disk hangs hands over its ranges (R17), a dead one is repaired unaided (R12), and the other end of a
cut link waits only "until approvers lose the first node" (docs/operate/outages.md).
Trigger: the link between two nodes is cut, and the disk of the end that went on then hangs.
Expected: the other end and the third voter, which are sound and hear each other, serve.
Happens: the dead node goes on claiming the other end. Nothing is served or repaired until its process is killed.
CONTROL=1: the process is paused instead.
"""

import os
import signal
import time
from pathlib import Path

from kit import isolate, until, verdict
from kit_cuts_lab import RANGES, CutCluster, failing
from kit_faults import faulty_disk

isolate()

with CutCluster(dead_after="5s") as c:
    ends = c.named(role="node")[:2]
    for at, name in enumerate(ends):
        c.processes[name]["gid"] = 5000 + at
        c.stop([name], signal.SIGTERM)
        c.start(name, group=5000 + at, env=faulty_disk("fsync fdatasync", "hangs", during=c.scratch / name))
        time.sleep(1)
    time.sleep(6)
    c.cut(ends)
    until(lambda: not failing(c, "SET", 1), 20, "the ranges to serve beside the cut")
    logs = {name: Path(c.processes[name]["log"]).read_text() for name in ends}
    [first] = [name for name, log in logs.items() if log.rfind("without a peer") > log.rfind("peer is back")]
    if os.environ.get("CONTROL"):
        c.send([first], signal.SIGSTOP)
    else:
        (c.scratch / first).touch()
    failing(c, "SET", 2)
    until(lambda: any(it["state"] == "dead" for it in c.ask("status")["nodes"]), 30, "its death")
    time.sleep(5)
    stopped = failing(c, "SET", 3)
    verdict(not stopped, f"{stopped} of {RANGES} ranges take no write 5 s after {first} was declared dead")
