"""A write "gets NOLOG if it cannot be" logged, which tells the client to use another router.

Trigger: a router with --log-writes has its log on a full disk, and a client sends MULTI, SET, EXEC.
Expected: an error that begins with NOLOG.
Got: "EXECABORT Transaction discarded because of: NOLOG ...". The manual's advice for EXECABORT is "Change the
request", so a client takes a sound payment for a bad one and tries no other router. Nothing is written.
CONTROL=1 sends the SET alone.
"""

import os
import signal
import time

from kit import Cluster, isolate, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    argv = c.processes["router1"]["argv"]
    argv[argv.index("--log-file") + 1] = "/dev/full"
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1", "--log-writes")
    time.sleep(2)
    reply = c.conn().pipe(
        [("SET", "a", 1)] if os.environ.get("CONTROL") else [("MULTI",), ("SET", "a", 1), ("EXEC",)]
    )
    verdict(any(str(it).startswith("NOLOG") for it in reply), f"the replies were {reply}")
