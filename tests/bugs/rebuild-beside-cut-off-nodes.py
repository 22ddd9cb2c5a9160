"""A range's old copies serve no one once it has been rebuilt, even if operators shorten `dead_after` to get there sooner.

Trigger: two voters and a router are cut off from the rest. Operators shorten `dead_after`, which those never hear, and rebuild.
Expected: by the time that `submit` ends, the cut-off router gives an error and not the old value.
"""

import time

from kit import Cluster, Err, isolate, until, verdict

isolate()

with Cluster(nodes=5, racks=5, ranges=1, routers=2, dead_after="10m", memory="128MiB") as c:
    c.prepare_cuts(c.named(role="node") + c.named(role="router") + c.named(role="approver"))
    near, far = c.conn(0), c.conn(1)
    until(lambda: near("SET", "balance", "old") == b"OK" and far("GET", "balance") == b"old", 20, "service")
    lost = c.ask("locate", "balance")["voters"][:2]
    cut_off = [*lost, c.named(role="router")[1]]
    c.cut(*[(a, b) for a in cut_off for b in c.processes if b not in cut_off])
    time.sleep(6)  # Until the links that were open have broken, since those still bring blocks.
    c.enact("limits", "--dead-after", "3s")
    until(lambda: sum(it["state"] == "dead" for it in c.ask("status")["nodes"]) == 2, 30, "their deaths")
    c.enact("rebuild", *lost)
    until(lambda: near("SET", "balance", "new") == b"OK", 30, "the new range's first write")
    read = far("GET", "balance")
    verdict(isinstance(read, Err), f"the cut-off router gave {read!r:.40}")
