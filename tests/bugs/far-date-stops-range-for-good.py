"""After one router has run with its date in 2165, a range takes no write from any router that starts later.

Promise: "wrong dates break no promise" (docs/trust/promises.md), "no write depends on a clock" (the threat model),
and a range serves again with no operator.
Trigger: router1 starts with its date 138 years ahead, as a hardware clock of all ones gives. Its clients swap some
large values with GETSET. With STARTS=1 they only SET a small one, and it starts 17 times with 16 threads. Its date is
then put right, and all routers and nodes restart.
Expected: writes succeed.
Happens: every write to the range gets UNKNOWN, while reads work. The range has dropped a reply or a session, and now
refuses all numbers below that one's, which followed the date. No router skips more than a century ahead.
CONTROL=1: the date is 90 years ahead.
"""

import os
import signal
import time

from kit import Cluster, Err, isolate, verdict
from kit_time_lab import own_date

isolate()
AHEAD = (90 if os.environ.get("CONTROL") else 138) * 365 * 86_400

with Cluster(nodes=3, racks=3, ranges=1, routers=2, dead_after="10m") as c:
    argv = c.processes["router1"]["argv"]
    argv[argv.index("--threads") + 1] = "16"
    for _ in range(17 if os.environ.get("STARTS") else 1):
        try:
            own_date(c, "router1", AHEAD)
        except TimeoutError:
            break  # It refuses to run with that date.
        for conn in [c.conn() for _ in range(32)]:
            swaps = [
                ("MULTI",),
                *[("GETSET", f"{{file}}:{at}", bytes(1 << 20)) for at in range(2)],
                ("EXEC",),
            ]
            conn.pipe([("SET", "early", 1)] if os.environ.get("STARTS") else swaps)

    for node in c.named(role="node"):
        c.stop([node], signal.SIGTERM)
        c.start(node)
        time.sleep(2)
    for router in c.named(role="router"):
        own_date(c, router)
    time.sleep(5)
    replies = [c.conn(at % 2)("SET", "alice", 1) for at in range(6)]
    print(*replies, c.cli("health").stdout, sep="\n")
    failures = sum(isinstance(reply, Err) for reply in replies)
    verdict(not failures, f"{failures} of 6 writes failed with all dates right")
