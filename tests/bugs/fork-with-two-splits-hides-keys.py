"""After a fork in which each branch ordered a split, the epoch leaves a range's keys unserved.

Promise: An epoch restarts the log after a fork. If both branches gave out one id, the threat model says only that
"one range is not repaired".
Trigger: two approvers certify two branches. One range splits on the discarded one, and the kept one orders another
range to split, with the same id for the new range. The two ranges share one node. Operators sign an epoch.
Expected: every key is served again, since every node runs.
Happens: the keys of one new range keep failing, though `status` counts no range as without a majority.
It shows in about half of the clusters, so the script tries five.
CONTROL=1: the kept branch has a waiver in place of its split.
"""

import os
import time

from kit import Cluster, isolate, verdict
from kit_forks import fork, settle
from kit_log import holds_within

isolate()

for _ in range(1 if os.environ.get("CONTROL") else 5):
    with Cluster(nodes=6, racks=6, ranges=16, feeders=1, dead_after="60s", balance_moves_per_minute=0) as c:
        voters = {
            stem: set(c.ask("locate", stem + "1")["voters"]) for stem in (f"key:{at:x}" for at in range(16))
        }
        one, other = next(
            (a, b)
            for a in voters
            for b in voters
            if a != b and voters[a] & voters[b] == {sorted(voters[b])[1]}
        )
        keys = [stem + ending for stem in (one, other) for ending in "19"]
        assert c.conn().pipe([("SET", key, 1) for key in keys]) == [b"OK"] * 4
        kept = ("waiver", "n1") if os.environ.get("CONTROL") else ("split", other + "5")
        fork(c, lambda: c.enact("split", one + "5"), lambda: c.enact(*kept), c.named(role="node"))
        settle(c)
        for node in c.named(role="node"):
            c.start(node)
        time.sleep(8)
        read = lambda: c.conn().pipe([("GET", key) for key in keys])
        holds = holds_within(lambda: read() == [b"1"] * 4, 25)
        print(c.cli("status").stdout.partition("\n\n")[0])
        if not holds:
            verdict(False, f"the keys give {read()}")
verdict(True, "every key is served")
