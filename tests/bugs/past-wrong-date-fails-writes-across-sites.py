"""After a router has run with a date ahead, a healthy cluster with sites 5 ms apart fails writes until that date comes.

Promise: "wrong dates break no promise" (docs/trust/promises.md), and a cluster without faults serves its writes. Known
issues say only that a router whose date *is* behind writes slowly, and that setting the clocks mends that.
Trigger: that of the mended past-wrong-date-fails-writes.py, with the manual's 5 ms between sites. router1 starts 16 times
with 16 threads and its date a day ahead. It then restarts with the right date. 96 clients send INCR, one at a time.
Expected: every write succeeds, in some 20 ms.
Happens: a write takes most of a second, and 5 to 11% get TRYAGAINLATER or UNKNOWN, through every router. The
range keeps the ended sessions, and drops each live one as it writes. That voids the numbers of the writes on their
way. Each takes a new one, which is often void again by the time that it arrives.
CONTROL=1: the same starts with the right date.
"""

import collections
import os
import random
import statistics
import time

from kit import Cluster, Err, enc, isolate, verdict
from kit_time_lab import own_date, spread_over_sites
from kit_transactions_lab import Crowd

isolate()

with Cluster(nodes=3, racks=3, ranges=1, routers=3, dead_after="10m") as c:
    spread_over_sites(c, 0.005)
    argv = c.processes["router1"]["argv"]
    threads = argv.index("--threads") + 1
    usual, argv[threads] = argv[threads], "16"
    for _ in range(16):
        own_date(c, "router1", 0 if os.environ.get("CONTROL") else 86_400)
        conns = [c.conn() for _ in range(32)]
        for conn in conns:
            conn.socket.sendall(enc("SET", "early", 1))
        for conn in conns:
            conn.read()
    argv[threads] = usual
    own_date(c, "router1")

    crowd = Crowd()
    for number in range(96):
        crowd.add("writer", c.conn(number % 3), lambda: ("INCR", random.randrange(10**6)), 0.005)
    time.sleep(20)
    crowd.end()
    errors = collections.Counter(reply.split()[0] for *_, reply in crowd.log if isinstance(reply, Err))
    median = statistics.median(took for _, _, took, _ in crowd.log)
    verdict(
        errors.total() < 3,
        f"{len(crowd.log)} writes, with a median of {median:.2f} s; errors: {dict(errors)}",
    )
