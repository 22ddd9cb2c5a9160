"""`submit` replaces or revokes one node's key although another voter is down, and so stops ranges.

Promise: no signed change stops ranges unasked.
Trigger: n3 is down, and not yet dead. Operators rotate n1's key, or revoke it, in a proposal of one step.
Expected: `submit` stops at a slip, and goes on with `--allow outage`.
Happens: it voids the key, and every range stops.
CONTROL=1: the key is n3's own, which needs no `--allow`.
"""

import os

from kit import Cluster, isolate, verdict
from kit_operators import draft, fill, must, patiently
from kit_operators_lab import SMALL, said, submit

isolate()

with Cluster(nodes=3, racks=3, ranges=2, **SMALL) as c:
    fill(c.conn(), [("key", 1)])
    c.enact("hold", "n3", "--for", "10m")
    c.stop(["n3"])
    new = must(c.cli("key", "new", c.scratch / "new.key")).strip()
    for change in [] if os.environ.get("CONTROL") else [("rotate", "n1", "--to", new), ("revoke", "n1")]:
        outcome = submit(c, draft(c, *change)[0])
        if (reply := patiently(c, 5, "SET", "key", 2)) != b"OK":
            verdict(False, f"after `{change[0]}`, SET gives {reply}")
        assert "--allow outage" in outcome.stderr, said(outcome)
    must(submit(c, draft(c, "rotate", "n3", "--to", new)[0]))
    reply = patiently(c, 5, "SET", "key", 3)
    must(submit(c, draft(c, "revoke", "n1")[0], "--allow", "outage"))
    verdict(reply == b"OK", f"SET gives {reply}")
