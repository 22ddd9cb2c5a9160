"""A node that was once a rebuild's survivor makes the range anew, empty and "whole", whenever it starts with
a new disk. `draft rebuild` then takes it with no slip.

Promise: "never takes an empty copy for whole", docs/operate/operating.md (`empty` stops the
draft).
Trigger: a range is rebuilt and has not moved or split since. Later its old survivor gets a new disk while the
other two voters are down.
Expected: the draft stops with the slip `empty`.
What happens: draft, sign and submit pass, the two nodes with the data are retired, and GET says that the key
does not exist.
CONTROL=1: another voter gets the new disk.
"""

import os
import shutil
import time

from kit import Cluster, isolate, verdict
from kit_operators import enrol, fill, must, patiently, waits

isolate()

CONTROL = os.environ.get("CONTROL")

with Cluster(nodes=5, racks=5, ranges=1, dead_after="3s", balance_moves_per_minute=0, memory="128MiB") as c:
    fill(c.conn(), [("balance", 100)])
    *lost, survivor = c.ask("locate", "balance")["voters"]
    time.sleep(2)
    c.stop(lost)
    must(waits(c, 30, "--dead", *lost))
    c.enact("rebuild", *lost)
    must(waits(c, 60))
    for i in (6, 7):
        c.enact("add", enrol(c, "node", f"n{i}", f"r{i}", 7200 + i))
        c.start(f"n{i}")
    fill(c.conn(), [("balance", 200)])
    time.sleep(8)
    voters = c.ask("locate", "balance")["voters"]
    wiped = next(name for name in voters if (name == survivor) != bool(CONTROL))
    down = [name for name in voters if name != wiped]
    c.stop(voters)
    shutil.rmtree(c.processes[wiped]["data_dir"])
    c.start(wiped)
    must(waits(c, 30, "--dead", *down))
    time.sleep(8)
    if (tried := c.cli("draft", "rebuild", *down, "--out", c.scratch / "tried")).returncode:
        verdict("EMPTY" in tried.stderr, tried.stderr)
    print(tried.stdout, tried.stderr)
    c.enact("rebuild", *down)
    reply = patiently(c, 30, "GET", "balance")
    verdict(
        reply == b"200",
        f"draft, sign and submit took {wiped}'s empty disk with no --allow; GET gives {reply}",
    )
