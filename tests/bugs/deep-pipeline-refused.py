""" "a bulk load or a deep pipeline is slowed and not refused" (docs/use/clients.md, Overload).

Trigger: none but the pipeline. In a healthy, idle cluster one connection streams postings to one tag, each
followed by a read of the balance. The connection reads its replies as they come. Syncs are made to take at
least 2 ms, as on an ordinary disk, so that the result does not depend on the machine.
Expected: the router leaves the excess in the socket, and every command succeeds.
Got: the router reads 4,096 commands ahead and starts their 3.75 s at once. They need a round trip each, so
about half get TRYAGAIN, and some postings UNKNOWN.
CONTROL=1 sends the postings without the reads.
"""

import collections
import os
import signal
import threading
import time

from kit import Cluster, Err, enc, isolate, until, verdict
from kit_faults import faulty_disk

isolate()
CONTROL, POSTINGS = bool(os.environ.get("CONTROL")), 5000

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    for node in c.named(role="node"):
        c.stop([node], signal.SIGTERM)
        c.start(node, env=faulty_disk("fsync fdatasync", 2))
        time.sleep(1.5)
    conn = c.conn(timeout=60)
    until(lambda: conn("SET", "{a}balance", 0) == b"OK", 20, "the range serves")
    time.sleep(2)
    commands = []
    for n in range(POSTINGS):
        commands += [("ADJUST", "{a}balance", 1, "SET", f"{{a}}record:{n}", 1)] + [("GET", "{a}balance")] * (
            not CONTROL
        )
    threading.Thread(
        target=conn.socket.sendall, args=(b"".join(enc(*it) for it in commands),), daemon=True
    ).start()
    errors = collections.Counter(
        reply[:60] for reply in (conn.read() for _ in commands) if isinstance(reply, Err)
    )
    verdict(not errors, f"of {len(commands)} commands these failed: {dict(errors)}")
