"""A value that is altered in the leader's row cache makes its key unreadable for good, although two sound
copies are up.

Promise: "an outvoted copy is rebuilt unaided", and the first example of docs/trust/second-opinions.md: a balance of
1000 turns into 9000 on the leader, "two say 1000, so the leader's copy is reported and rebuilt from them".
Trigger: a value has reached the store's tables, and is then read, so that it is cached. It is changed in the
leader's memory. No node is down.
Expected: GET gives the right value again within seconds.
What happens: every GET gets TRYAGAIN after 3.5 s. The comparison that should find the wrong copy walks the
tables, which are sound, while commands go on using the cache. So no copy is found wrong, none is rebuilt, and
the leader stays.
CONTROL=1: the value is changed while it is still in the write buffer, where the comparison sees it.
"""

import os
import time

from kit import Cluster, isolate, verdict
from kit_operators import fill, flip, patiently

isolate()

with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as c:
    conn = c.conn()
    time.sleep(2)
    fill(conn, [("balance", "EUR-0001000")])
    if not os.environ.get("CONTROL"):
        fill(conn, ((f"other:{i % 50}", "x" * 65536) for i in range(600)))  # Enough for a checkpoint.
    time.sleep(5)
    assert [conn("GET", "balance") for _ in range(6)] == [b"EUR-0001000"] * 6
    assert flip(c.processes[c.ask("locate", "balance")["leader"]]["pid"], b"EUR-0001000", b"EUR-0009000")
    reply = patiently(c, 60, "GET", "balance")
    print("alerts:", {alert["kind"]: alert["count"] for alert in c.ask("alerts")})
    verdict(reply == b"EUR-0001000", f"GET gives {reply}")
