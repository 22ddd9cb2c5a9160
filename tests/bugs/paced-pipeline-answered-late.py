"""In an outage, a pipeline of some hundred commands is answered nearly a second past the promised 4 s.

Promise: docs/use/commands.md: "Every command is answered within 4 s, if only with an error". Stock clients resend after 5 s.
Trigger: one range has no majority. A client pipelines commands for it that each need a round trip, such as `RANGE` and
`INCR` by turns, and among them commands for a range that serves. Nothing is overloaded.
Expected: every reply within 4 s, as in the previous release, and with CONTROL=1, which sends only 20 such groups.
Got: the router stops reading at 128 queued round trips, and goes on after a second with no result. A command's time
begins only when it is read, so the rest take that second and 3.75 s.
"""

import os
import signal
import time

from kit import Cluster, Err, isolate, now, until, verdict

isolate()
GROUPS = 20 if os.environ.get("CONTROL") else int(os.environ.get("GROUPS_SENT", 1000))
with Cluster(nodes=6, racks=6, ranges=12, dead_after="60s", balance_moves_per_minute=0) as c:
    keys, r = [f"key:{i * 2**32 // 12 + 99999:08x}" for i in range(12)], c.conn()
    until(lambda: all(it == b"OK" for it in r.pipe([("SET", key, 0) for key in keys])), 30, "writes")
    paused = c.ask("locate", down := keys[0])["voters"][:2]
    up = next(key for key in keys if not set(paused) & set(c.ask("locate", key)["voters"]))
    c.send(paused, signal.SIGSTOP)
    time.sleep(2)
    commands = [
        it for _ in range(GROUPS) for it in (("GET", up), ("RANGE", down, down + "~"), ("INCR", down))
    ]
    start = now()
    replies = r.pipe(commands)
    took, failed = now() - start, sum(isinstance(it, Err) for it in replies)
    verdict(took < 4.1, f"{len(commands)} commands were answered in {took:.2f} s, {failed} with an error")
