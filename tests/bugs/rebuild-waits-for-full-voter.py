"""A rebuilt range never begins if one of its two new voters has a full disk.

Promise: after a rebuild the range serves again, with the survivor and one sound voter.
Trigger: a range loses two copies for good, and operators rebuild it. One of its new voters runs, with a full disk.
Expected: the other new voter takes the survivor's image, and the keys are served.
CONTROL=1 fills no disk.
"""

import os
import subprocess
import time
from pathlib import Path

from kit import Cluster, isolate, until, verdict
from kit_operators import fill, must, patiently, waits
from kit_store import free, full_nodes, own_disk

isolate()
with Cluster(nodes=5, racks=5, ranges=1, memory="128MiB", dead_after="3s", balance_moves_per_minute=0) as c:
    fill(c.conn(), [("k", 1)])
    voters = c.ask("locate", "k")["voters"]
    lost, full = voters[1:], next(name for name in c.named(role="node") if name not in voters)
    own_disk(c, full, 400)
    if not os.environ.get("CONTROL"):
        filler = Path(c.processes[full]["data_dir"]) / "filler"
        subprocess.run(["fallocate", "-l", f"{free(c, full) - 35}M", filler], check=True)
        until(lambda: full_nodes(c) == [full], 20, "a full disk")
    time.sleep(4)
    c.stop(lost)
    c.enact("waiver", *lost)
    must(waits(c, 40, "--dead", *lost))
    c.enact("rebuild", *lost)
    print("voters:", c.ask("locate", "k")["voters"], "full:", full)
    reply = patiently(c, 45, "GET", "k")
    if reply != b"1":
        print(c.cli("health").stdout)
        c.enact("vouch")
        print("after `draft vouch`:", patiently(c, 15, "GET", "k"))
    verdict(reply == b"1", f"with the survivor and a sound new voter, GET gives {reply!r}")
