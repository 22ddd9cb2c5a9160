"""A revocation that is drafted after another is in force stops ranges, with no slip or warning.

Promise: Likely slips need --allow. Two revocations that are drafted side by side are now held back.
Trigger: operators revoke one node, and before it is declared dead, draft the revocation of another voter.
Expected: `draft`, `sign` or `submit` stops, as it does for one proposal with both nodes.
Happens: all exit 0, and the ranges that have both nodes stop.
CONTROL=1: both are drafted first.
"""

import os
import time

from kit import Cluster, isolate, verdict
from kit_log import prepare

isolate()

with Cluster(nodes=6, racks=6, ranges=8, dead_after="60s") as c:
    assert c.conn()("SET", "balance", 1) == b"OK"
    first, second, _ = c.ask("locate", "balance")["voters"]
    early = prepare(c, "revoke", second) if os.environ.get("CONTROL") else None
    c.enact("revoke", first)
    time.sleep(3)
    try:
        said = c.run("submit", early or prepare(c, "revoke", second), "--within", "5s")
    except RuntimeError as error:
        said = str(error)
    time.sleep(3)
    balance = c.conn()("GET", "balance")
    verdict(balance == b"1", f"the second revocation said {said!r}; GET gives {balance}")
