"""A move never ends if its third voter hears the source, but not the other voter or the destination.

Promise: docs/operate/operating.md: a drain finishes. docs/trust/rules.md: a stalled voter leaves in the source's place.
Trigger: n1 loses its links to every node but n2, and n2 is drained.
Expected: n2 or n1 leaves each range that they share, as when n1 is cut off from n2 as well (CONTROL=1).
Got: each range on both n1 and n2 stays joint for as long as the cut lasts. Only a leader gathers consents, the source
may not lead its own removal, and no other copy hears n1. Calling n1 stalled takes the source's word too, which hears it.
"""

import os
import time

from kit import Cluster, isolate, now, until, verdict

isolate()
with Cluster(nodes=6, racks=6, ranges=24, dead_after="4s", balance_moves_per_minute=0) as c:
    nodes = c.named(role="node")
    c.prepare_cuts(nodes)
    keys = [f"key:{i * 2**32 // 24 + 99999:08x}" for i in range(24)]
    r = c.conn()
    until(lambda: all(it == b"OK" for it in r.pipe([("SET", key, "v") for key in keys])), 30, "writes")
    until(lambda: c.ask("status")["under_replicated"] == 0, 30, "whole")
    left = [key for key in keys if {"n1", "n2"} <= set(c.ask("locate", key)["voters"])]
    assert left, "n1 and n2 share no range"
    held, spared = len(left), {"n1"} if os.environ.get("CONTROL") else {"n1", "n2"}
    c.cut(*[("n1", other) for other in nodes if other not in spared])
    c.enact("drain", "n2")
    start = now()
    while left and now() - start < float(os.environ.get("WAIT", 80)):
        r.pipe([("SET", key, "w") for key in keys])
        time.sleep(1)
        left = [key for key in left if {"n1", "n2"} <= set(c.ask("locate", key)["voters"])]
    if left:
        print(c.ask("locate", left[0]), c.cli("health").stdout, sep="\n")
    verdict(
        not left,
        f"{now() - start:.0f} s into n2's drain (dead_after is 4 s), n1 and n2 both still vote in {len(left)} of their "
        f"{held} ranges; {c.ask('status')['moves_open']} moves are open",
    )
