"""A node that stopped cleanly cannot prove it if two approvers were replaced meanwhile, so its ranges wait
for a down voter.

Promise: with another voter down, a node that stopped cleanly serves within 2 s of its start. docs/operate/outages.md
asks only for the answers of three approvers and of another voter. Here all four approvers are up.
Trigger: n1 is stopped with SIGTERM, under a hold. Two approvers are replaced, one after the other, as the
guide says. n2 fails, and n1 is started.
Expected: n1 and n3 serve within seconds.
What happens: TRYAGAIN until n2 returns or operators vouch, with `restart-unproved`. A new approver knows
nothing of a node's earlier starts.
CONTROL=1: one approver is replaced.
"""

import os
import signal

from kit import Cluster, isolate, now, verdict
from kit_operators import enrol, fill, must, patiently

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    fill(c.conn(), [("a", 1)])
    c.enact("hold", "n1", "--for", "1h")
    must(c.cli("can-stop", "n1", "--within", "1m"))
    c.stop(["n1"], signal.SIGTERM)
    for i in range(1, 2 if os.environ.get("CONTROL") else 3):
        must(c.cli("can-stop", f"a{i}", "--within", "1m"))
        c.enact("replace", f"a{i}", enrol(c, "approver", f"a{i + 4}", f"control{i + 4}", 7100 + i))
        c.stop([f"a{i}"], signal.SIGTERM)
        c.start(f"a{i + 4}")
    must(c.cli("can-stop", "a4", "--within", "1m"))
    c.stop(["n2"])
    c.start("n1")
    start = now()
    reply = patiently(c, 30, "GET", "a")
    verdict(
        reply == b"1",
        f"after {now() - start:.1f} s, GET gives {reply}; restart-unproved: {'restart-unproved' in c.cli('health').stdout}",
    )
